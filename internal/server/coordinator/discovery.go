package coordinator

import (
	"context"
	"fmt"
	"net/http"

	"connectrpc.com/connect"
	"connectrpc.com/grpchealth"
	"connectrpc.com/grpcreflect"

	"jubilee.example/jubilee/api/jubileev1/jubileev1connect"
)

// maxDiscoveryRequestBytes bounds a health or reflection request, which holds only a name.
const maxDiscoveryRequestBytes = 4 << 10

// registerDiscovery adds the standard gRPC health and reflection services. Health needs no API
// token, and reports NOT_SERVING unless isReady. Reflection is admitted like any other call.
func registerDiscovery(isReady func() bool, admitted map[string]http.Handler, public *http.ServeMux) {
	sizeLimit := connect.WithReadMaxBytes(maxDiscoveryRequestBytes)
	public.Handle(grpchealth.NewHandler(healthChecker{isReady}, sizeLimit))

	reflector := grpcreflect.NewStaticReflector(jubileev1connect.TransactionServiceName, grpchealth.HealthV1ServiceName)
	registerAdmitted := func(servicePath string, handler http.Handler) { admitted[servicePath+"ServerReflectionInfo"] = handler }
	registerAdmitted(grpcreflect.NewHandlerV1(reflector, sizeLimit))
	registerAdmitted(grpcreflect.NewHandlerV1Alpha(reflector, sizeLimit))
}

// healthChecker omits Watch, whose streams would need no token, have no bound and delay a shutdown.
type healthChecker struct{ isReady func() bool }

func (c healthChecker) Check(_ context.Context, request *grpchealth.CheckRequest) (*grpchealth.CheckResponse, error) {
	if request.Service != "" && request.Service != jubileev1connect.TransactionServiceName {
		return nil, connect.NewError(connect.CodeNotFound, fmt.Errorf("service %.100q is unknown", request.Service))
	}
	if !c.isReady() {
		return &grpchealth.CheckResponse{Status: grpchealth.StatusNotServing}, nil
	}
	return &grpchealth.CheckResponse{Status: grpchealth.StatusServing}, nil
}
