// Times rounds in which every process of this machine computes, then sends one message to every other.
#include <fmt/format.h>
#include <sys/resource.h>
#include <sys/wait.h>

#include <CLI/CLI.hpp>
#include <asio.hpp>

#include "support/local_network.hpp"
#include "support/loopback.hpp"

namespace spikemux {
namespace {

using Clock = std::chrono::steady_clock;

struct Settings {
  std::string way = "shm";
  Rank processes = 4;
  std::size_t bytes = 48;
  std::size_t rounds = 20'000;
  unsigned compute_us = 0;
  bool spin = true;
};

class OverTransport : Receiver {
 public:
  OverTransport(const Settings& settings, const test::Loopback& loopback, Rank rank)
      : spin_(settings.spin), received_(settings.processes) {
    TcpOptions options = loopback.options(rank);
    options.shared_memory = settings.way == "shm";
    transport_ = make_tcp_transport(options);
  }

  void send(Rank to, ByteView message) { transport_->send(to, {&message, 1}); }
  void await(Rank from, std::size_t count) {
    if (received_[from] < count) transport_->poll(*this);
    for (; received_[from] < count; transport_->poll(*this)) transport_->wait(std::chrono::seconds(1), spin_);
  }

 private:
  void on_message(Rank from, ByteView) override { ++received_[from]; }
  void on_link(Rank) override {}

  bool spin_;
  std::vector<std::size_t> received_;
  std::unique_ptr<Transport> transport_;
};

/// The alternative to the transport's own event loop, at its best: no framing, no second thread, and writes
/// that block, so only for messages that fit a socket's buffer. As `asio` it reads while it waits. As
/// `asio-wait` it waits for readiness and reads afterwards, as Transport's wait and poll require.
class OverAsio {
 public:
  OverAsio(const Settings& settings, const test::Loopback& loopback, Rank rank)
      : waits_apart_(settings.way == "asio-wait"),
        bytes_(settings.bytes),
        received_bytes_(settings.processes) {
    for (Rank peer = 0; peer < settings.processes; ++peer) sockets_.emplace_back(context_);
    for (Rank peer = 0; peer < rank; ++peer) {
      sockets_[peer].connect({asio::ip::address_v4::loopback(), loopback.port(peer).number()});
      asio::write(sockets_[peer], asio::buffer(&rank, sizeof rank));
      start_reading(peer);
    }
    asio::ip::tcp::acceptor acceptor(context_, asio::ip::tcp::v4(), loopback.port(rank).duplicate());
    for (Rank count = rank + 1; count < settings.processes; ++count) {
      asio::ip::tcp::socket socket = acceptor.accept();
      Rank peer = 0;
      asio::read(socket, asio::buffer(&peer, sizeof peer));
      sockets_[peer] = std::move(socket);
      start_reading(peer);
    }
  }

  void send(Rank to, ByteView message) {
    asio::write(sockets_[to], asio::buffer(message.data(), message.size()));
  }
  void await(Rank from, std::size_t count) {
    while (received_bytes_[from] < count * bytes_) context_.run_one();
  }

 private:
  void start_reading(Rank peer) {
    sockets_[peer].set_option(asio::ip::tcp::no_delay(true));
    read(peer);
  }

  void read(Rank peer) {
    const auto on_read = [this, peer](asio::error_code error, std::size_t size) {
      received_bytes_[peer] += size;
      if (!error) read(peer);
    };
    if (!waits_apart_) return sockets_[peer].async_read_some(asio::buffer(scratch_), on_read);
    sockets_[peer].async_wait(asio::socket_base::wait_read, [this, peer, on_read](asio::error_code error) {
      const std::size_t size = sockets_[peer].read_some(asio::buffer(scratch_), error);
      on_read(error, size);
    });
  }

  asio::io_context context_{1};
  std::vector<asio::ip::tcp::socket> sockets_;
  bool waits_apart_;
  std::size_t bytes_;
  std::vector<std::size_t> received_bytes_;
  Bytes scratch_ = Bytes(256 << 10);
};

template <class Way>
void run_rank(const Settings& settings, const test::Loopback& loopback, Rank rank) {
  Way way(settings, loopback, rank);
  const Bytes message(settings.bytes);
  const Rank size = settings.processes;
  std::vector<double> round_us;
  for (std::size_t round = 1; round <= settings.rounds; ++round) {
    const TimePoint start = Clock::now();
    while (Clock::now() < start + std::chrono::microseconds(settings.compute_us)) continue;
    for (Rank step = 1; step < size; ++step) way.send((rank + step) % size, message);
    for (Rank step = 1; step < size; ++step) way.await((rank + step) % size, round);
    round_us.push_back(1e6 * to_seconds(Clock::now() - start) - settings.compute_us);
  }
  if (rank != 0) return;
  const double first_us = round_us[0];
  std::sort(round_us.begin(), round_us.end());
  fmt::print("{}: beyond compute, median {:.2f} us, p99 {:.1f} us, longest {:.0f} us, first round {:.0f} us",
             settings.way, round_us[round_us.size() / 2], round_us[round_us.size() * 99 / 100],
             round_us.back(), first_us);
}

int run(const Settings& settings) {
  const test::Loopback loopback(test::make_machines(settings.processes));
  const bool over_asio = settings.way.starts_with("asio");
  for (Rank rank = 0; over_asio && rank < settings.processes; ++rank) {
    listen(Descriptor(loopback.port(rank).duplicate()).get(), SOMAXCONN);
  }
  for (Rank rank = 0; rank < settings.processes; ++rank) {
    if (require(fork(), "start a process") != 0) continue;
    (over_asio ? run_rank<OverAsio> : run_rank<OverTransport>)(settings, loopback, rank);
    return 0;
  }
  int failed = 0;
  for (int status = 0; wait(&status) > 0;) failed |= static_cast<int>(status != 0);
  rusage usage{};
  getrusage(RUSAGE_CHILDREN, &usage);
  const auto us = [](timeval time) { return 1e6 * double(time.tv_sec) + double(time.tv_usec); };
  const double messages = double(settings.rounds) * settings.processes * (settings.processes - 1);
  fmt::print("; {:.2f} CPU-us a message\n", (us(usage.ru_utime) + us(usage.ru_stime)) / messages);
  return failed;
}

}  // namespace
}  // namespace spikemux

int main(int argc, char** argv) {
  spikemux::Settings settings;
  CLI::App app("Times an all-to-all exchange between processes of this machine");
  app.add_option("--way", settings.way)->check(CLI::IsMember({"shm", "tcp", "asio", "asio-wait"}));
  app.add_option("--processes", settings.processes)->check(CLI::Range(2, 4096));
  app.add_option("--bytes", settings.bytes)->check(CLI::Range(1, 1 << 20));
  app.add_option("--rounds", settings.rounds)->check(CLI::PositiveNumber);
  app.add_option("--compute-us", settings.compute_us);
  app.add_flag("--spin,!--no-spin", settings.spin);
  CLI11_PARSE(app, argc, argv);
  return spikemux::run(settings);
}
