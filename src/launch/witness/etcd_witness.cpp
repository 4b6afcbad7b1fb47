// The record is two keys, PREFIX/spikemux-witness-KEY/version and .../content, which one transaction changes.
// The version is random, since etcd's own revisions recur after a cluster is restored or set up again.
#include "launch/witness/etcd_witness.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>
#include <sodium.h>

#include <cstdlib>
#include <nlohmann/json.hpp>

#include "launch/system/secret.hpp"

namespace spikemux::launch {
namespace {

using nlohmann::json;

std::string encoded(ByteView bytes) {
  std::string text(sodium_base64_encoded_len(bytes.size(), sodium_base64_VARIANT_ORIGINAL), 0);
  sodium_bin2base64(text.data(), text.size(), reinterpret_cast<const unsigned char*>(bytes.data()),
                    bytes.size(), sodium_base64_VARIANT_ORIGINAL);
  text.pop_back();
  return text;
}

std::string encoded(std::string_view text) { return encoded(text_bytes(text)); }

/// The value that a range's answer has for that key. The gateway leaves out what is empty.
std::optional<std::string> value_in(const json& range, std::string_view key) {
  for (const json& pair : range.value("kvs", json::array())) {
    if (pair.at("key") != encoded(key)) continue;
    const std::string text = pair.value("value", "");
    std::string value(text.size(), 0);
    std::size_t size = 0;
    if (sodium_base642bin(reinterpret_cast<unsigned char*>(value.data()), value.size(), text.data(),
                          text.size(), nullptr, &size, nullptr, sodium_base64_VARIANT_ORIGINAL) != 0)
      throw HttpFailure("its answer is not etcd's");
    return value.substr(0, size);
  }
  return {};
}

json parsed(const HttpClient::Answer& answer) {
  json body = json::parse(answer.body, nullptr, false);
  if (answer.status == 200) {
    if (!body.contains("header")) throw HttpFailure("its answer is not etcd's");
    return body;
  }
  std::string reason = body.contains("message") ? body["message"].get<std::string>() : answer.body;
  std::erase_if(reason, [](char letter) { return letter < ' ' || letter > '~'; });
  throw HttpFailure(fmt::format("{:.200} (status {})", reason, answer.status));
}

class EtcdWitness final : public Witness {
 public:
  EtcdWitness(EtcdAddress address, std::uint64_t key, EtcdAccess access)
      : address_(std::move(address)),
        access_(std::move(access)),
        http_(access_.http),
        record_(fmt::format("{}spikemux-witness-{:016x}/", address_.prefix, key)) {}

  // A range is linearizable unless it asks for less, so a member without a quorum does not answer it.
  std::optional<Entry> read() override {
    const json range = {{"key", encoded(content_key_)}, {"range_end", encoded(version_key_ + '\0')}};
    return ask("/v3/kv/range", range, [&](const json& answer) -> std::optional<Entry> {
      const auto version = value_in(answer, version_key_);
      if (!version) return {};
      const std::string content = value_in(answer, content_key_).value_or("");
      return Entry{*version, {text_bytes(content).begin(), text_bytes(content).end()}};
    });
  }

  std::optional<std::string> swap(const std::optional<std::string>& from, ByteView content) override {
    const std::string version = fmt::format("{:016x}{:016x}", random_id(), random_id());
    const json key = {{"key", encoded(version_key_)}};
    json condition = from ? json{{"target", "VALUE"}, {"value", encoded(*from)}}
                          : json{{"target", "CREATE"}, {"create_revision", "0"}};
    condition.update(key);
    condition["result"] = "EQUAL";
    const auto put = [](const std::string& name, ByteView value) {
      return json{{"request_put", {{"key", encoded(name)}, {"value", encoded(value)}}}};
    };
    const json transaction = {
        {"compare", json::array({condition})},
        {"success", json::array({put(version_key_, text_bytes(version)), put(content_key_, content)})},
        {"failure", json::array({{{"request_range", key}}})}};
    // A member that did not answer may have passed the request on.
    const bool has_worked = ask("/v3/kv/txn", transaction, [&](const json& answer) {
      return answer.value("succeeded", false) ||
             value_in(answer.at("responses").at(0).at("response_range"), version_key_) == version;
    });
    return has_worked ? std::optional(version) : std::nullopt;
  }

 private:
  template <class Reader>
  std::invoke_result_t<Reader, json> ask(const char* path, const json& request, const Reader& reader) {
    std::vector<std::string> reasons;
    for (; reasons.size() < address_.members.size(); member_ = (member_ + 1) % address_.members.size()) {
      const std::string& member = address_.members[member_];
      try {
        return reader(ask_member(member, path, request.dump()));
      } catch (const HttpFailure& failure) {
        reasons.push_back(fmt::format("{}: {}", member, failure.what()));
      } catch (const json::exception&) {
        reasons.push_back(fmt::format("{}: its answer is not etcd's", member));
      }
    }
    throw WitnessAway(
        fmt::format("the witness {} does not answer: {}", address_.text, fmt::join(reasons, "; ")));
  }

  json ask_member(const std::string& member, const char* path, const std::string& request) {
    if (token_) {
      const auto answer = http_.post(member + path, request, *token_);
      // etcd refuses a token after some minutes, and when its users change.
      if (answer.status != 400 && answer.status != 401) return parsed(answer);
      token_.reset();
    }
    if (!access_.user.empty()) token_ = log_in(member);
    return parsed(http_.post(member + path, request, token_.value_or("")));
  }

  std::string log_in(const std::string& member) {
    const json request = {{"name", access_.user}, {"password", access_.password}};
    const auto answer = http_.post(member + "/v3/auth/authenticate",
                                   request.dump(-1, ' ', false, json::error_handler_t::replace));
    if (answer.body.find("authentication is not enabled") != std::string::npos) return "";
    return parsed(answer).at("token");
  }

  EtcdAddress address_;
  EtcdAccess access_;
  HttpClient http_;
  std::string record_;
  std::string version_key_ = record_ + "version";
  std::string content_key_ = record_ + "content";
  std::size_t member_ = 0;
  std::optional<std::string> token_;
};

std::string variable(const char* name) {
  const char* value = std::getenv(name);
  return value == nullptr ? "" : value;
}

}  // namespace

EtcdAccess etcd_access_from_environment() {
  EtcdAccess access{.http = {.authority = variable("ETCDCTL_CACERT"),
                             .certificate = variable("ETCDCTL_CERT"),
                             .key = variable("ETCDCTL_KEY")},
                    .user = variable("ETCDCTL_USER"),
                    .password = variable("ETCDCTL_PASSWORD")};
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
