#include <gmock/gmock.h>
#include <gtest/gtest.h>
#include <linux/filter.h>

#include "etcd/etcd_cluster.hpp"
#include "launch/witness/open_witness.hpp"

namespace spikemux::launch {
namespace {

using testing::AllOf;
using testing::HasSubstr;
using testing::Not;
using testing::ThrowsMessage;

/// As a command that names the address.
std::unique_ptr<Witness> open_witness(const std::string& address, std::uint64_t key) {
  return witness_opener(address)(address, key);
}

Bytes number(std::uint64_t value) { return {bytes_of(value).begin(), bytes_of(value).end()}; }

std::optional<Witness::Entry> read(Witness& witness) {
  return patiently([&] { return witness.read(); });
}

/// Also after an error, the outcome is known: a repeated swap is refused if the first one has worked.
std::string swap(Witness& witness, const std::optional<std::string>& from, std::uint64_t value) {
  patiently([&] { return witness.swap(from, number(value)); });
  const auto entry = read(witness).value();
  EXPECT_EQ(entry.content, number(value));
  return entry.version;
}

/// Waits until a member gives that reason, since a busy one may time out first.
void expect_refusal(const std::string& address, const std::string& reason, bool is_named = true) {
  patiently([&] {
    try {
      witness_opener(is_named ? address : "")(address, 1)->read();
      ADD_FAILURE() << "not refused with: " << reason;
    } catch (const WitnessAway& away) {
      if (!testing::Value(away.what(), AllOf(HasSubstr(address), HasSubstr(reason)))) throw;
      EXPECT_NE(dynamic_cast<const WitnessRefuses*>(&away), nullptr) << away.what();
      EXPECT_THAT(away.what(), Not(HasSubstr("open:sesame")));
    }
  });
}

/// Drops all that arrives on this process's open connections to that host. Returns their number.
int silence_connections_to(const std::string& host) {
  sock_filter drop = BPF_STMT(BPF_RET | BPF_K, 0);
  const sock_fprog filter{1, &drop};
  int count = 0;
  for (const auto& entry : std::filesystem::directory_iterator("/proc/self/fd")) {
    const int socket = std::stoi(entry.path().filename());
    sockaddr_in peer{};
    socklen_t size = sizeof peer;
    if (getpeername(socket, reinterpret_cast<sockaddr*>(&peer), &size) != 0) continue;
    if (peer.sin_family != AF_INET || host != fmt::format("127.0.0.1:{}", ntohs(peer.sin_port))) continue;
    if (setsockopt(socket, SOL_SOCKET, SO_ATTACH_FILTER, &filter, sizeof filter) == 0) ++count;
  }
  return count;
}

class Etcd : public testing::Test {
 protected:
  void SetUp() override {
    for (const char* name : {"ETCDCTL_USER", "ETCDCTL_PASSWORD", "ETCDCTL_CACERT", "ETCDCTL_CERT",
                             "ETCDCTL_KEY", "ETCDCTL_ENDPOINTS", "http_proxy", "no_proxy", "NO_PROXY"})
      unsetenv(name);
    const TestFolder folder;
    if (Program({etcd_program(), "--version"}, folder.path()).wait()) return;
    ASSERT_EQ(std::getenv("CI"), nullptr) << "there is no etcd";
    GTEST_SKIP() << "there is no etcd";
  }

  /// The user "me" may then read and write below /lab/.
  static void demand_logins(const EtcdCluster& cluster) {
    GrpcClient::Options options = etcd_access_from_environment().grpc;
    options.timeout = std::chrono::minutes(1);
    GrpcClient client(options);
    const auto order = [&](const char* method, const char* name, const auto& more) {
      client.call(cluster.url(0) + "/etcdserverpb.Auth/" + method, Protobuf().with(1, name).with(2, more));
    };
    for (const char* name : {"root", "me"}) {
      order("UserAdd", name, "open:sesame");
      order("RoleAdd", name, "");
      order("UserGrantRole", name, name);
    }
    order("RoleGrantPermission", "me", Protobuf().with(1, 2).with(2, "/lab/").with(3, "/lab0"));
    client.call(cluster.url(0) + "/etcdserverpb.Auth/AuthEnable", {});
  }

  static void use_certificate(const EtcdCluster& cluster) {
    setenv("ETCDCTL_CACERT", cluster.file("authority.pem").c_str(), 1);
    setenv("ETCDCTL_CERT", cluster.file("client.pem").c_str(), 1);
    setenv("ETCDCTL_KEY", cluster.file("client.key").c_str(), 1);
  }
};

TEST(WitnessAddress, NamesMembersAndAPrefix) {
  const EtcdAddress address("etcds://a.example,10.0.0.2:1,[::1]:65535/lab/my-runs/");
  EXPECT_THAT(address.members,
              testing::ElementsAre("https://a.example:2379", "https://10.0.0.2:1", "https://[::1]:65535"));
  EXPECT_EQ(address.prefix, "/lab/my-runs/");
  EXPECT_EQ(EtcdAddress("etcd://a").prefix, "/");
  EXPECT_NO_THROW(check_witness_address("/home/me@lab/what?"));
}

TEST(WitnessAddress, IsRefusedIfItIsUnfit) {
  for (const char* address : {"", "etcd://", "etcd:///x", "http://a", "etcd://a,", "etcd://a:", "etcd://a:0",
                              "etcd://a:65536", "etcd://a b", "etcd://::1", "etcd://a//x", "etcd://a/x,b/y"})
    EXPECT_THROW(check_witness_address(address), InputError) << address;
  EXPECT_THROW(check_witness_address("etcd://" + std::string(100'000, 'a')), InputError);
  for (const char* address : {"etcd://me:sesame@a/x", "etcds://a/x?password=sesame", "https://me:sesame@a"}) {
    EXPECT_THAT([&] { check_witness_address(address); },
                ThrowsMessage<InputError>(AllOf(HasSubstr("ETCDCTL_USER"), Not(HasSubstr("sesame")))));
  }
}

TEST_F(Etcd, SwapsOnlyFromThePresentVersion) {
  const EtcdCluster cluster(1);
  const test::ReservedPort proxy;  // which refuses all calls
  setenv("http_proxy", fmt::format("http://127.0.0.1:{}", proxy.number()).c_str(), 1);
  setenv("ETCDCTL_USER", "of:another-cluster", 1);
  const auto witness = open_witness(cluster.address(), 1);
  const auto refuses = [&](const std::optional<std::string>& from) {
    return !patiently([&] { return witness->swap(from, number(0)); });
  };
  EXPECT_FALSE(read(*witness));
  EXPECT_TRUE(refuses(""));
  EXPECT_FALSE(read(*witness));
  const std::string first = swap(*witness, {}, 1);
  EXPECT_TRUE(refuses({}));
  const auto second = patiently([&] { return witness->swap(first, number(2)); });
  EXPECT_TRUE(refuses(first));
  EXPECT_EQ(read(*witness).value().version, second);
  EXPECT_EQ(read(*witness).value().content, number(2));
  EXPECT_FALSE(read(*open_witness(cluster.address(), 2)));
  EXPECT_FALSE(read(*open_witness(cluster.address() + "/other", 1)));

  for (const Bytes& content : {Bytes(), Bytes(200'000, std::byte{0xfb})}) {
    patiently([&] { return witness->swap(read(*witness).value().version, content); });
    EXPECT_EQ(read(*witness).value().content, content);
  }
}

TEST_F(Etcd, DoesNotRepeatTheVersionsOfAnEarlierCluster) {
  EtcdCluster cluster(1);
  const auto witness = open_witness(cluster.address(), 1);
  const std::string old_version = swap(*witness, {}, 1);
  cluster.kill(0);
  remove_all(cluster.file("m0.etcd"));
  cluster.start(0);
  EXPECT_FALSE(patiently([&] { return witness->swap(old_version, number(2)); }));
  EXPECT_FALSE(read(*witness));
  EXPECT_NE(swap(*witness, {}, 1), old_version);
}

TEST_F(Etcd, LetsOneOfManySwapsWin) {
  const EtcdCluster cluster(3);
  std::vector<std::jthread> racers;
  std::array<std::vector<std::uint64_t>, 3> won;
  for (std::size_t member = 0; member < won.size(); ++member) {
    racers.emplace_back([&, member] {
      const auto witness = open_witness(cluster.address({member}), 1);
      while (won[member].size() < 10) {
        const auto entry = read(*witness);
        const auto count = entry ? ByteReader(entry->content).get<std::uint64_t>() : 0;
        const auto from = entry ? std::optional(entry->version) : std::nullopt;
        if (patiently([&] { return witness->swap(from, number(count + 1)); })) won[member].push_back(count);
      }
    });
  }
  racers.clear();
  std::set<std::uint64_t> counts;
  for (const auto& own : won) counts.insert(own.begin(), own.end());
  EXPECT_EQ(counts.size(), 30U);
}

TEST_F(Etcd, NeedsTwoOfThreeMembers) {
  EtcdCluster cluster(3);
  const EtcdAccess access{.grpc = {.timeout = std::chrono::seconds(2)}};
  const auto open = [&](const std::string& address) {
    return open_etcd_witness(EtcdAddress(address), 1, access);
  };
  const auto witness = open(cluster.address({0, 1, 2}));
  std::string version = swap(*open(cluster.address({0})), {}, 1);

  cluster.program(0).pause();
  version = swap(*witness, version, 2);
  cluster.program(0).wake();
  EXPECT_EQ(read(*open(cluster.address({0}))).value().version, version);

  cluster.kill(1);
  version = swap(*witness, version, 3);

  cluster.kill(2);
  const auto is_away = ThrowsMessage<WitnessAway>(AllOf(
      HasSubstr(cluster.url(0) + ": "), HasSubstr(cluster.url(1) + ": "), HasSubstr(cluster.url(2) + ": ")));
  EXPECT_THAT([&] { witness->swap(version, number(4)); }, is_away);
  EXPECT_THAT([&] { witness->read(); }, is_away);

  cluster.start(1);
  swap(*witness, version, 4);
}

TEST_F(Etcd, ChecksCertificates) {
  const EtcdCluster cluster(1, true);
  use_certificate(cluster);
  swap(*open_witness(cluster.address(), 1), {}, 1);

  std::string other_name = cluster.address();
  other_name.replace(other_name.find("127.0.0.1"), 9, "localhost");
  expect_refusal(other_name, "localhost");
  unsetenv("ETCDCTL_CERT");
  unsetenv("ETCDCTL_KEY");
  expect_refusal(cluster.address(), "ETCDCTL_CERT");
  setenv("ETCDCTL_CACERT", cluster.file("stranger.pem").c_str(), 1);
  expect_refusal(cluster.address(), "certificate");
  setenv("ETCDCTL_CACERT", cluster.file("missing.pem").c_str(), 1);
  expect_refusal(cluster.address(), "missing.pem");
}

TEST_F(Etcd, GivesUpAConnectionThatHasGoneSilent) {
  const EtcdCluster cluster(1, true);
  use_certificate(cluster);
  EtcdAccess access = etcd_access_from_environment();
  access.grpc.timeout = std::chrono::seconds(1);
  const auto witness = open_etcd_witness(EtcdAddress(cluster.address()), 1, access);
  const std::string version = swap(*witness, {}, 1);
  ASSERT_EQ(silence_connections_to(cluster.host(0)), 1);
  swap(*witness, version, 2);
}

TEST_F(Etcd, LogsInWithAPassword) {
  EtcdCluster cluster(1);
  std::string version = swap(*open_witness(cluster.address(), 1), {}, 1);
  demand_logins(cluster);

  expect_refusal(cluster.address(), "user name is empty");
  setenv("ETCDCTL_USER", "me:open:sesame?", 1);
  expect_refusal(cluster.address(), "invalid user ID or password");
  setenv("ETCDCTL_USER", "me:open:sesame", 1);
  expect_refusal("etcd://" + cluster.host(0) + "/others", "permission denied");
  version = swap(*open_witness(cluster.address(), 1), version, 2);

  setenv("ETCDCTL_USER", "me", 1);
  setenv("ETCDCTL_PASSWORD", "open:sesame", 1);
  const auto witness = open_witness(cluster.address(), 1);
  version = swap(*witness, version, 3);
  cluster.kill(0);  // and with it the token
  cluster.start(0);
  swap(*witness, version, 4);
}

TEST_F(Etcd, SendsThePasswordOnlyToNamedMembers) {
  const EtcdCluster cluster(1);
  swap(*open_witness(cluster.address(), 1), {}, 1);
  demand_logins(cluster);
  setenv("ETCDCTL_USER", "me:open:sesame", 1);
  for (const std::string& endpoints : {std::string(), cluster.host(0), "https://" + cluster.host(0)}) {
    setenv("ETCDCTL_ENDPOINTS", endpoints.c_str(), 1);  // None of them allows a call without TLS.
    expect_refusal(cluster.address(), "only to an address that the command names", false);
  }
  setenv("ETCDCTL_ENDPOINTS", ("a.example:1," + cluster.url(0)).c_str(), 1);
  EXPECT_TRUE(read(*witness_opener({})(cluster.address(), 1)));
}

TEST_F(Etcd, LogsInBesideACertificateThatHasAName) {
  const EtcdCluster cluster(1, true);
  use_certificate(cluster);
  const std::string version = swap(*open_witness(cluster.address(), 1), {}, 1);
  demand_logins(cluster);
  setenv("ETCDCTL_USER", "me:open:sesame", 1);
  swap(*open_witness(cluster.address(), 1), version, 2);
}

TEST_F(Etcd, BeginsWithTheMemberThatHasAnsweredAnotherClient) {
  const EtcdCluster cluster(1);
  const EtcdAccess access;
  const test::ReservedPort closed;
  const EtcdAddress address(fmt::format("etcd://127.0.0.1:{},{}", closed.number(), cluster.host(0)));
  read(*open_etcd_witness(address, 1, access));
  cluster.program(0).pause();
  EtcdAccess hasty = access;
  hasty.grpc.timeout = std::chrono::milliseconds(50);
  EXPECT_THAT([&] { open_etcd_witness(address, 2, hasty)->read(); },
              ThrowsMessage<WitnessAway>(HasSubstr("does not answer: " + cluster.url(0))));
}

}  // namespace
}  // namespace spikemux::launch
