// The record is two keys, PREFIX/spikemux-witness-KEY/version and .../content, which one transaction changes.
// The version is random, since etcd's own revisions recur after a cluster is restored or set up again.
#include "launch/witness/etcd_witness.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <cstdlib>

#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

// The fields of etcd's messages, from its rpc.proto and kv.proto.
namespace field {
constexpr unsigned header = 1;                                           // of every response
constexpr unsigned key = 1, range_end = 2, new_value = 2;                // RangeRequest, PutRequest
constexpr unsigned pairs = 2, value = 5;                                 // RangeResponse, KeyValue
constexpr unsigned target = 2, its_key = 3, created = 5, its_value = 7;  // Compare, by default for equality
constexpr unsigned compare = 1, success = 2, failure = 3;                // TxnRequest
constexpr unsigned succeeded = 2, responses = 3;                         // TxnResponse
constexpr unsigned range = 1, put = 2;                                   // RequestOp, ResponseOp
constexpr unsigned name = 1, password = 2, token = 2;                    // Authenticate
}  // namespace field
constexpr std::uint64_t target_is_creation = 1, target_is_value = 3;

/// The value that a range's answer has for that key.
std::optional<Protobuf> value_in(const Protobuf& range, std::string_view key) {
  for (const Protobuf& pair : range.all(field::pairs)) {
    if (pair[field::key].text() == key) return pair[field::value];
  }
  return {};
}

class EtcdWitness final : public Witness {
 public:
  EtcdWitness(EtcdAddress address, std::uint64_t key, EtcdAccess access)
      : address_(std::move(address)),
        access_(std::move(access)),
        grpc_(access_.grpc),
        record_(fmt::format("{}spikemux-witness-{:016x}/", address_.prefix, key)) {}

  // A range is linearizable unless it asks for less, so a member without a quorum does not answer it.
  std::optional<Entry> read() override {
    const Protobuf range =
        Protobuf().with(field::key, content_key_).with(field::range_end, version_key_ + '\0');
    return ask("Range", range, [&](const Protobuf& answer) -> std::optional<Entry> {
      const auto version = value_in(answer, version_key_);
      if (!version) return {};
      return Entry{version->text(), value_in(answer, content_key_).value_or(Protobuf()).bytes()};
    });
  }

  std::optional<std::string> swap(const std::optional<std::string>& from, ByteView content) override {
    const std::string version = fmt::format("{:016x}{:016x}", random_id(), random_id());
    Protobuf condition = from ? Protobuf().with(field::target, target_is_value).with(field::its_value, *from)
                              : Protobuf().with(field::target, target_is_creation).with(field::created, 0);
    const auto put = [](const std::string& key, ByteView value) {
      return Protobuf().with(field::put,
                             Protobuf().with(field::key, key).with(field::new_value, Protobuf(value)));
    };
    const Protobuf transaction =
        Protobuf()
            .with(field::compare, condition.with(field::its_key, version_key_))
            .with(field::success, put(version_key_, text_bytes(version)))
            .with(field::success, put(content_key_, content))
            .with(field::failure, Protobuf().with(field::range, Protobuf().with(field::key, version_key_)));
    // A member that did not answer may have passed the request on.
    const bool has_worked = ask("Txn", transaction, [&](const Protobuf& answer) {
      return answer.number(field::succeeded) != 0 ||
             value_in(answer[field::responses][field::range], version_key_).value_or(Protobuf()).text() ==
                 version;
    });
    return has_worked ? std::optional(version) : std::nullopt;
  }

 private:
  template <class Reader>
  std::invoke_result_t<Reader, Protobuf> ask(const char* method, const Protobuf& request,
                                             const Reader& reader) {
    const std::size_t first = *access_.answering, count = address_.members.size();
    std::vector<std::string> reasons;
    std::string remedy;
    for (std::size_t at = first; at < first + count; ++at) {
      const std::string& member = address_.members[at % count];
      try {
        const Protobuf answer = ask_member(member, method, request);
        if (answer.all(field::header).empty()) throw FormatError("it has no header");
        *access_.answering = at % count;
        return reader(answer);
      } catch (const GrpcFailure& failure) {
        reasons.push_back(fmt::format("{}: {}", member, failure.what()));
        if (remedy.empty()) remedy = remedy_for(failure, member);
      } catch (const FormatError&) {
        reasons.push_back(fmt::format("{}: its answer is not etcd's", member));
      }
    }
    const std::string why = fmt::to_string(fmt::join(reasons, "; "));
    if (remedy.empty())
      throw WitnessAway(fmt::format("the witness {} does not answer: {}", address_.text, why));
    throw WitnessRefuses(fmt::format("the witness {} cannot be used: {}; {}", address_.text, why, remedy));
  }

  Protobuf ask_member(const std::string& member, const char* method, const Protobuf& request) {
    const std::string url = fmt::format("{}/etcdserverpb.KV/{}", member, method);
    if (!may_log_in(member)) return grpc_.call(url, request);
    if (token_) {
      try {
        return grpc_.call(url, request, *token_);
      } catch (const GrpcFailure& failure) {
        // etcd refuses a token after some minutes, and when its users change. Its versions differ in the
        // code.
        if (failure.status == GrpcFailure::none || failure.status == GrpcFailure::unavailable) throw;
        token_.reset();
      }
    }
    token_ = log_in(member);
    return grpc_.call(url, request, *token_);
  }

  bool may_log_in(const std::string& member) const {
    return !access_.user.empty() && std::ranges::count(access_.named, member) > 0;
  }

  std::string log_in(const std::string& member) try {
    const Protobuf request =
        Protobuf().with(field::name, access_.user).with(field::password, access_.password);
    return grpc_.call(member + "/etcdserverpb.Auth/Authenticate", request)[field::token].text();
  } catch (const GrpcFailure& failure) {
    if (std::string_view(failure.what()).ends_with("authentication is not enabled")) return "";
    throw;
  }

  /// Empty for a failure that may pass by itself.
  std::string remedy_for(const GrpcFailure& failure, const std::string& member) const {
    if (failure.is_of_certificate) return "check ETCDCTL_CACERT, ETCDCTL_CERT and ETCDCTL_KEY";
    if (failure.status == GrpcFailure::unimplemented) return "give the address of etcd's port for clients";
    if (failure.status != GrpcFailure::invalid_argument && failure.status != GrpcFailure::permission_denied)
      return {};
    if (!access_.user.empty() && !may_log_in(member)) {
      return "your password goes only to an address that the command names, so if you trust this one, give "
             "it as "
             "--witness, or list its members in ETCDCTL_ENDPOINTS";
    }
    return "set ETCDCTL_USER and ETCDCTL_PASSWORD to a user who may read and write below " + address_.prefix;
  }

  EtcdAddress address_;
  EtcdAccess access_;
  GrpcClient grpc_;
  std::string record_;
  std::string version_key_ = record_ + "version";
  std::string content_key_ = record_ + "content";
  std::optional<std::string> token_;
};

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

EtcdAccess etcd_access_from_environment() {
  EtcdAccess access{.grpc = {.authority = variable("ETCDCTL_CACERT"),
                             .certificate = variable("ETCDCTL_CERT"),
                             .key = variable("ETCDCTL_KEY")},
                    .user = variable("ETCDCTL_USER"),
                    .password = variable("ETCDCTL_PASSWORD"),
                    .named = urls_of_endpoints(variable("ETCDCTL_ENDPOINTS"))};
  if (const auto colon = access.user.find(':'); colon != std::string::npos && access.password.empty()) {
    access.password = access.user.substr(colon + 1);
    access.user.resize(colon);
  }
  return access;
}

std::unique_ptr<Witness> open_etcd_witness(const EtcdAddress& address, std::uint64_t key,
                                           const EtcdAccess& access) {
  return std::make_unique<EtcdWitness>(address, key, access);
}

}  // namespace spikemux::launch
