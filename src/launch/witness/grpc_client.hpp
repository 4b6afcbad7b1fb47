// Single calls of gRPC, by libcurl. That is loaded only now, since it and its 30 libraries would slow every
// start.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "launch/witness/protobuf.hpp"

namespace spikemux::launch {

/// A call has failed. Without the server's `status`, the request may have arrived.
struct GrpcFailure : Fault {
  /// Some of gRPC's codes.
  enum Status { none = 0, invalid_argument = 3, permission_denied = 7, unimplemented = 12, unavailable = 14 };

  explicit GrpcFailure(const std::string& reason, int code = none, bool has_bad_certificate = false)
      : Fault(reason), status(code), is_of_certificate(has_bad_certificate) {}

  int status;
  bool is_of_certificate;  ///< One side's cannot be read, or the other side does not accept it.
};

/// It keeps its connections open, so a forked process needs its own. It uses no proxy, and follows no
/// redirect.
class GrpcClient {
 public:
  struct Options {
    std::chrono::milliseconds timeout = std::chrono::seconds(5);  ///< For a whole call.
    /// Files. Without the first, the system's authorities count.
    std::string authority = {}, certificate = {}, key = {};
  };

  /// Throws InputError if there is no libcurl with HTTP/2.
  explicit GrpcClient(const Options& options);
  ~GrpcClient();

  /// `url` is http[s]://HOST:PORT/SERVICE/METHOD.
  Protobuf call(const std::string& url, const Protobuf& request, const std::string& token = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace spikemux::launch
