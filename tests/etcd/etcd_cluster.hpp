// Real etcd servers on loopback, for one test.
#pragma once

#include <fmt/ranges.h>
#include <sys/prctl.h>
#include <sys/wait.h>

#include <csignal>
#include <thread>

#include "launch/folder.hpp"
#include "launch/witness/etcd_witness.hpp"
#include "support/loopback.hpp"

namespace spikemux::launch {

/// A program with an empty environment, which ends with this object or this process.
class Program {
 public:
  Program(std::vector<std::string> words, const Path& folder) {
    std::vector<char*> arguments(words.size() + 1);
    for (std::size_t i = 0; i < words.size(); ++i) arguments[i] = words[i].data();
    const Descriptor log(::open((folder / "log").c_str(), O_WRONLY | O_CREAT | O_APPEND | O_CLOEXEC, 0600));
    id_ = require(fork(), "fork");
    if (id_ > 0) return;
    prctl(PR_SET_PDEATHSIG, SIGKILL);
    dup2(log.get(), STDOUT_FILENO);
    dup2(log.get(), STDERR_FILENO);
    if (chdir(folder.c_str()) == 0) execvpe(arguments[0], arguments.data(), &arguments.back());
    _exit(127);
  }
  Program(const Program&) = delete;
  ~Program() {
    if (id_ > 0 && kill(id_, SIGKILL) == 0) wait();
  }

  bool wait() {
    int status = -1;
    waitpid(std::exchange(id_, 0), &status, 0);
    return status == 0;
  }
  void pause() const {
    kill(id_, SIGSTOP);
    waitpid(id_, nullptr, WUNTRACED);
  }
  void wake() const { kill(id_, SIGCONT); }

 private:
  pid_t id_ = 0;
};

/// The one that scripts/test has unpacked, or else the one on the PATH.
inline std::string etcd_program() {
  const Path unpacked = Path(SPIKEMUX_SOURCE_DIR) / ".tools/etcd/usr/bin/etcd";
  return exists(unpacked) ? unpacked : "etcd";
}

/// Repeats a call while the servers start or elect a leader.
template <class Call>
auto patiently(const Call& call) {
  const auto deadline = std::chrono::steady_clock::now() + std::chrono::minutes(2);
  while (true) {
    try {
      return call();
    } catch (const WitnessAway&) {
      if (std::chrono::steady_clock::now() > deadline) throw;
      std::this_thread::sleep_for(std::chrono::milliseconds(50));
    }
  }
}

class EtcdCluster {
 public:
  explicit EtcdCluster(std::size_t size, bool has_tls = false) : members_(size), has_tls_(has_tls) {
    if (has_tls) make_certificates();
    for (std::size_t member = 0; member < size; ++member) start(member);
  }

  void start(std::size_t member) {
    std::vector<std::string> peers;
    for (std::size_t other = 0; other < members_.size(); ++other)
      peers.push_back(fmt::format("m{}={}", other, peer_url(other)));
    std::vector<std::string> words{etcd_program(),
                                   fmt::format("--name=m{}", member),
                                   fmt::format("--initial-cluster={}", fmt::join(peers, ",")),
                                   "--listen-client-urls=" + url(member),
                                   "--advertise-client-urls=" + url(member),
                                   "--listen-peer-urls=" + peer_url(member),
                                   "--initial-advertise-peer-urls=" + peer_url(member),
                                   "--enable-grpc-gateway=false",  // as with a configuration file
                                   "--bcrypt-cost=4"};
    if (has_tls_) {
      words.insert(words.end(), {"--cert-file=server.pem", "--key-file=server.key", "--client-cert-auth",
                                 "--trusted-ca-file=authority.pem"});
    }
    members_[member].program.emplace(words, folder_.path());
  }
  void kill(std::size_t member) { members_[member].program.reset(); }
  const Program& program(std::size_t member) const { return members_[member].program.value(); }

  std::string host(std::size_t member) const {
    return fmt::format("127.0.0.1:{}", members_[member].clients.number());
  }
  std::string url(std::size_t member) const { return (has_tls_ ? "https://" : "http://") + host(member); }
  std::string address(std::initializer_list<std::size_t> members = {0}) const {
    std::vector<std::string> hosts;
    for (const std::size_t member : members) hosts.push_back(host(member));
    return fmt::format("etcd{}://{}/lab/runs", has_tls_ ? "s" : "", fmt::join(hosts, ","));
  }
  Path file(const char* name) const { return folder_.path() / name; }

 private:
  struct Member {
    test::ReservedPort clients, peers;
    std::optional<Program> program;
  };

  std::string peer_url(std::size_t member) const {
    return fmt::format("http://127.0.0.1:{}", members_[member].peers.number());
  }

  /// NAME.pem and NAME.key for the authority, for a server and a client that it signs, and for a stranger.
  void make_certificates() const {
    for (const std::string name : {"authority", "server", "client", "stranger"}) {
      std::vector<std::string> words{"openssl", "req",         "-x509",    "-nodes",
                                     "-newkey", "ec",          "-pkeyopt", "ec_paramgen_curve:P-256",
                                     "-subj",   "/CN=" + name, "-out",     name + ".pem",
                                     "-keyout", name + ".key", "-addext",  "subjectAltName=IP:127.0.0.1"};
      if (name == "server" || name == "client")
        words.insert(words.end(), {"-CA", "authority.pem", "-CAkey", "authority.key"});
      if (!Program(words, folder_.path()).wait()) throw Error("openssl has failed");
    }
  }

  TestFolder folder_;
  std::vector<Member> members_;
  bool has_tls_;
};

}  // namespace spikemux::launch
