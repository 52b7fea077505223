// Command board is an example web application on the Jubilee library. See README.md.
package main

import (
	"flag"
	"fmt"
	"log"
	"net"
	"net/http"
	"time"

	"jubilee.example/jubilee"
)

func main() {
	configPath := flag.String("config", "cluster.yaml", "path of the cluster's configuration")
	address := flag.String("listen", "127.0.0.1:8080", "loopback address to serve on")
	flag.Parse()
	log.Fatal(serveBoards(*configPath, *address))
}

func serveBoards(configPath, address string) error {
	if !isLoopback(address) {
		return fmt.Errorf("-listen %q is not on loopback, which the sign-in without passwords requires", address)
	}
	client, err := jubilee.Open(configPath, jubilee.Options{})
	if err != nil {
		return err
	}
	defer client.Close()
	listener, err := net.Listen("tcp", address)
	if err != nil {
		return err
	}
	fmt.Printf("http://%s\n", listener.Addr())
	server := &http.Server{Handler: newHandler(client), ReadTimeout: 30 * time.Second, WriteTimeout: time.Minute}
	return server.Serve(listener)
}
