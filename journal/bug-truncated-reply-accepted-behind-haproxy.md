# A truncated reply arrived as a read with no items

State: fixed.

Found by a model testing generated clients behind proxies.

## Symptom

Behind HAProxy 2.6 with HTTP/2, a `Read` of three keys succeeded with no items when the coordinator's connection ended between the headers and the body.

## Cause

That proxy ends the stream without an error. A unary Connect reply has no framing, an empty binary message is valid, and the coordinator sent no `content-length`.

## Fix

Every successful unary Connect reply has a `Content-Length`, over HTTP/2 and HTTP/1.1. It costs one header field. gRPC has trailers, and `Execute` has envelopes.

## Test

`TestUnaryRepliesHaveAContentLength`.
