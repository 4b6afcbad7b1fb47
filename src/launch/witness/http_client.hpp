// Posts JSON by libcurl. That is loaded only now, since it and its 30 libraries would slow every start.
#pragma once

#include <chrono>
#include <memory>
#include <string>

#include "spikemux/errors.hpp"

namespace spikemux::launch {

/// No answer came. The request may have arrived.
struct HttpFailure : Fault {
  using Fault::Fault;
};

/// It keeps its connections open, so a forked process needs its own. It uses no proxy, and follows no
/// redirect.
class HttpClient {
 public:
  struct Options {
    std::chrono::milliseconds timeout = std::chrono::seconds(5);  ///< For a whole request.
    /// Files. Without the first, the system's authorities count.
    std::string authority = {}, certificate = {}, key = {};
  };
  struct Answer {
    long status = 0;
    std::string body;
  };

  /// Throws InputError if there is no libcurl.
  explicit HttpClient(const Options& options);
  ~HttpClient();

  Answer post(const std::string& url, const std::string& body, const std::string& authorization = {});

 private:
  struct State;
  std::unique_ptr<State> state_;
};

}  // namespace spikemux::launch
