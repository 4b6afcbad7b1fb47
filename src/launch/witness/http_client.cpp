#include "launch/witness/http_client.hpp"

#ifdef SPIKEMUX_HAS_CURL
#include <curl/curl.h>
#include <dlfcn.h>
#include <fcntl.h>

#include <array>

namespace spikemux::launch {
namespace {

/// It stays loaded, as its TLS library demands.
class Curl {
 public:
  static const Curl& get() {
    static const Curl curl;
    return curl;
  }

 private:
  Curl() {
    if (global_init(CURL_GLOBAL_DEFAULT) != CURLE_OK) throw InputError("libcurl does not start");
  }

  template <class Function>
  Function* find(const char* name) {
    void* function = library_ == nullptr ? nullptr : dlsym(library_, name);
    if (function == nullptr) throw InputError(std::string("a witness in etcd needs libcurl: ") + dlerror());
    return reinterpret_cast<Function*>(function);
  }

  void* library_ = dlopen("libcurl.so.4", RTLD_NOW | RTLD_LOCAL);

 public:
// NOLINTNEXTLINE(bugprone-macro-parentheses): it declares the name
#define SPIKEMUX_CURL_FUNCTION(name) decltype(&curl_##name) name = find<decltype(curl_##name)>("curl_" #name)
  SPIKEMUX_CURL_FUNCTION(global_init);
  SPIKEMUX_CURL_FUNCTION(easy_init);
  SPIKEMUX_CURL_FUNCTION(easy_setopt);
  SPIKEMUX_CURL_FUNCTION(easy_perform);
  SPIKEMUX_CURL_FUNCTION(easy_getinfo);
  SPIKEMUX_CURL_FUNCTION(easy_strerror);
  SPIKEMUX_CURL_FUNCTION(easy_cleanup);
  SPIKEMUX_CURL_FUNCTION(slist_append);
  SPIKEMUX_CURL_FUNCTION(slist_free_all);
#undef SPIKEMUX_CURL_FUNCTION
};

std::size_t take_bytes(char* bytes, std::size_t /*one*/, std::size_t count, void* body) {
  constexpr std::size_t most_bytes = 16 << 20;
  auto& text = *static_cast<std::string*>(body);
  if (text.size() + count > most_bytes) return 0;
  text.append(bytes, count);
  return count;
}

int close_on_exec(void* /*unused*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  fcntl(socket, F_SETFD, FD_CLOEXEC);
  return CURL_SOCKOPT_OK;
}

}  // namespace

struct HttpClient::State {
  template <class Value>
  void set(CURLoption option, Value value) const {
    if (const CURLcode code = curl.easy_setopt(handle.get(), option, value); code != CURLE_OK)
      throw InputError(std::string("this libcurl cannot serve a witness: ") + curl.easy_strerror(code));
  }

  const Curl& curl = Curl::get();
  std::array<char, CURL_ERROR_SIZE> error{};
  std::unique_ptr<CURL, decltype(curl.easy_cleanup)> handle{curl.easy_init(), curl.easy_cleanup};
};

HttpClient::HttpClient(const Options& options) : state_(std::make_unique<State>()) {
  state_->set(CURLOPT_ERRORBUFFER, state_->error.data());
  state_->set(CURLOPT_WRITEFUNCTION, take_bytes);
  state_->set(CURLOPT_SOCKOPTFUNCTION, close_on_exec);
  state_->set(CURLOPT_NOSIGNAL, 1L);
  state_->set(CURLOPT_PROXY, "");
  state_->set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_1_1});
  state_->set(CURLOPT_TIMEOUT_MS, static_cast<long>(options.timeout.count()));
  if (!options.authority.empty()) {
    state_->set(CURLOPT_CAINFO, options.authority.c_str());
    state_->curl.easy_setopt(state_->handle.get(), CURLOPT_CAPATH, nullptr);  // which not all builds have
  }
  if (!options.certificate.empty()) state_->set(CURLOPT_SSLCERT, options.certificate.c_str());
  if (!options.key.empty()) state_->set(CURLOPT_SSLKEY, options.key.c_str());
}

HttpClient::Answer HttpClient::post(const std::string& url, const std::string& body,
                                    const std::string& authorization) {
  const Curl& curl = state_->curl;
  const std::unique_ptr<curl_slist, decltype(curl.slist_free_all)> headers(
      curl.slist_append(nullptr, "Content-Type: application/json"), curl.slist_free_all);
  if (!authorization.empty()) curl.slist_append(headers.get(), ("Authorization: " + authorization).c_str());
  Answer answer;
  state_->set(CURLOPT_URL, url.c_str());
  state_->set(CURLOPT_HTTPHEADER, headers.get());
  state_->set(CURLOPT_POSTFIELDS, body.c_str());
  state_->set(CURLOPT_WRITEDATA, &answer.body);
  if (const CURLcode code = curl.easy_perform(state_->handle.get()); code != CURLE_OK)
    throw HttpFailure(state_->error[0] != 0 ? state_->error.data() : curl.easy_strerror(code));
  curl.easy_getinfo(state_->handle.get(), CURLINFO_RESPONSE_CODE, &answer.status);
  return answer;
}

#else

namespace spikemux::launch {

struct HttpClient::State {};

HttpClient::HttpClient(const Options& /*options*/) {
  throw InputError("a witness in etcd needs a spikemux that was built with libcurl's headers");
}

HttpClient::Answer HttpClient::post(const std::string& /*url*/, const std::string& /*body*/,
                                    const std::string& /*authorization*/) {
  throw HttpFailure("there is no libcurl");
}

#endif

HttpClient::~HttpClient() = default;

}  // namespace spikemux::launch
