#include "launch/witness/grpc_client.hpp"

#ifdef SPIKEMUX_HAS_CURL
#include <arpa/inet.h>
#include <curl/curl.h>
#include <dlfcn.h>
#include <fcntl.h>

#include <array>
#include <cstdlib>
#include <optional>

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
  SPIKEMUX_CURL_FUNCTION(easy_duphandle);
  SPIKEMUX_CURL_FUNCTION(easy_setopt);
  SPIKEMUX_CURL_FUNCTION(easy_perform);
  SPIKEMUX_CURL_FUNCTION(easy_getinfo);
  SPIKEMUX_CURL_FUNCTION(version_info);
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

/// A line of the answer's headers and trailers, which HTTP/2 names in small letters. Only printable
/// characters are left of it.
std::optional<std::string> header_in(const std::string& headers, const std::string& name) {
  const std::size_t line = headers.find("\n" + name + ": ");
  if (line == std::string::npos) return {};
  const std::size_t begin = line + name.size() + 3;
  std::string value = headers.substr(begin, std::min<std::size_t>(headers.find('\r', begin) - begin, 200));
  std::erase_if(value, [](char letter) { return letter < ' ' || letter > '~'; });
  return value;
}

/// The server's refusal of the client's certificate has no code of its own, but the name of TLS's alert.
bool tells_of_certificate(CURLcode code, const std::string& reason) {
  const auto has = [&](const char* words) { return reason.find(words) != std::string::npos; };
  return code == CURLE_PEER_FAILED_VERIFICATION || code == CURLE_SSL_CERTPROBLEM ||
         code == CURLE_SSL_CACERT_BADFILE || (has("alert") && (has("certificate") || has("unknown ca")));
}

int close_on_exec(void* /*unused*/, curl_socket_t socket, curlsocktype /*purpose*/) {
  fcntl(socket, F_SETFD, FD_CLOEXEC);
  return CURL_SOCKOPT_OK;
}

}  // namespace

struct GrpcClient::State {
  template <class Value>
  void set(CURLoption option, Value value) const {
    if (const CURLcode code = curl.easy_setopt(handle.get(), option, value); code != CURLE_OK)
      throw InputError(std::string("this libcurl cannot serve a witness: ") + curl.easy_strerror(code));
  }

  const Curl& curl = Curl::get();
  std::array<char, CURL_ERROR_SIZE> error{};
  std::unique_ptr<CURL, decltype(curl.easy_cleanup)> handle{curl.easy_init(), curl.easy_cleanup};
};

GrpcClient::GrpcClient(const Options& options) : state_(std::make_unique<State>()) {
  if ((state_->curl.version_info(CURLVERSION_NOW)->features & CURL_VERSION_HTTP2) == 0)
    throw InputError("a witness in etcd needs a libcurl with HTTP/2");
  state_->set(CURLOPT_ERRORBUFFER, state_->error.data());
  state_->set(CURLOPT_WRITEFUNCTION, take_bytes);
  state_->set(CURLOPT_HEADERFUNCTION, take_bytes);
  state_->set(CURLOPT_SOCKOPTFUNCTION, close_on_exec);
  state_->set(CURLOPT_NOSIGNAL, 1L);
  state_->set(CURLOPT_PROXY, "");
  state_->set(CURLOPT_HTTP_VERSION, long{CURL_HTTP_VERSION_2_PRIOR_KNOWLEDGE});
  state_->set(CURLOPT_TIMEOUT_MS, static_cast<long>(options.timeout.count()));
  if (!options.authority.empty()) {
    state_->set(CURLOPT_CAINFO, options.authority.c_str());
    state_->curl.easy_setopt(state_->handle.get(), CURLOPT_CAPATH, nullptr);  // which not all builds have
  }
  if (!options.certificate.empty()) state_->set(CURLOPT_SSLCERT, options.certificate.c_str());
  if (!options.key.empty()) state_->set(CURLOPT_SSLKEY, options.key.c_str());
}

Protobuf GrpcClient::call(const std::string& url, const Protobuf& request, const std::string& token) {
  const Curl& curl = state_->curl;
  const std::unique_ptr<curl_slist, decltype(curl.slist_free_all)> headers(
      curl.slist_append(nullptr, "Content-Type: application/grpc"), curl.slist_free_all);
  curl.slist_append(headers.get(), "TE: trailers");
  if (!token.empty()) curl.slist_append(headers.get(), ("Token: " + token).c_str());
  Bytes frame(1);  // which says that it is not compressed
  ByteWriter(frame).put<std::uint32_t>(htonl(request.bytes().size()));
  ByteWriter(frame).raw(request.bytes());
  std::string head, body;
  state_->set(CURLOPT_URL, url.c_str());
  // libcurl 7.88 fails on the second call over a connection without TLS.
  state_->set(CURLOPT_FORBID_REUSE, url.starts_with("https:") ? 0L : 1L);
  state_->set(CURLOPT_HTTPHEADER, headers.get());
  state_->set(CURLOPT_POSTFIELDSIZE, static_cast<long>(frame.size()));
  state_->set(CURLOPT_POSTFIELDS, frame.data());
  state_->set(CURLOPT_HEADERDATA, &head);
  state_->set(CURLOPT_WRITEDATA, &body);
  if (const CURLcode code = curl.easy_perform(state_->handle.get()); code != CURLE_OK) {
    const std::string reason = state_->error[0] != 0 ? state_->error.data() : curl.easy_strerror(code);
    // A timeout closes only its HTTP/2 stream. A copy of the handle has the options, but not the connection.
    if (CURL* fresh = curl.easy_duphandle(state_->handle.get())) state_->handle.reset(fresh);
    throw GrpcFailure(reason, GrpcFailure::none, tells_of_certificate(code, reason));
  }
  const std::optional<std::string> status = header_in(head, "grpc-status");
  if (!status) {
    long code = 0;
    curl.easy_getinfo(state_->handle.get(), CURLINFO_RESPONSE_CODE, &code);
    throw GrpcFailure("it answers with HTTP's status " + std::to_string(code),
                      code == 404 ? GrpcFailure::unimplemented : GrpcFailure::none);
  }
  if (*status != "0")
    throw GrpcFailure(header_in(head, "grpc-message").value_or(""), std::atoi(status->c_str()));
  ByteReader input(text_bytes(body));
  if (input.get<std::uint8_t>() != 0) throw FormatError("the answer is compressed");
  return Protobuf(input.raw(ntohl(input.get<std::uint32_t>())));
}

#else

namespace spikemux::launch {

struct GrpcClient::State {};

GrpcClient::GrpcClient(const Options& /*options*/) {
  throw InputError("a witness in etcd needs a spikemux that was built with libcurl's headers");
}

Protobuf GrpcClient::call(const std::string& /*url*/, const Protobuf& /*request*/,
                          const std::string& /*token*/) {
  throw GrpcFailure("there is no libcurl");
}

#endif

GrpcClient::~GrpcClient() = default;

}  // namespace spikemux::launch
