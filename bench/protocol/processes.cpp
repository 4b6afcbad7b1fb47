#include "processes.hpp"

#include <fmt/format.h>
#include <sys/wait.h>
#include <unistd.h>

#include <fstream>
#include <numeric>
#include <thread>

#include "delayed_transport.hpp"
#include "support/local_network.hpp"
#include "support/loopback.hpp"
#ifdef SPIKEMUX_HAVE_MPI
#include "spikemux/mpi_session.hpp"
#endif

namespace spikemux::bench {
namespace {

constexpr int default_port = 7600;

/// A machine's processes listen on its port and the following ones.
TcpOptions options_from_hosts(const Setup& setup) {
  TcpOptions options{0, Machines::in_blocks(setup.hosts, setup.processes), {}, {}};
  for (Machine machine = 0; machine < setup.hosts.size(); ++machine) {
    const std::string& host = setup.hosts[machine];
    const std::size_t colon = host.rfind(':');
    const int port = colon == std::string::npos ? default_port : std::stoi(host.substr(colon + 1));
    for (std::size_t i = 0; i < options.machines.ranks_on(machine).size(); ++i) {
      options.endpoints.push_back({host.substr(0, colon), static_cast<std::uint16_t>(port + i)});
    }
  }
  std::ifstream file(setup.secret_file, std::ios::binary);
  ByteWriter(options.secret).raw(text_bytes(std::string(std::istreambuf_iterator<char>(file), {})));
  return options;
}

int run_rank(const Setup& setup, Rank rank, const std::function<std::unique_ptr<Transport>()>& make_transport,
             const std::function<void(Communicator&)>& body) {
  try {
    std::unique_ptr<Transport> transport = make_transport();
    if (setup.delay_us > 0)
      transport =
          std::make_unique<DelayedTransport>(std::move(transport), std::chrono::microseconds(setup.delay_us));
    const auto scheduler = make_system_scheduler();
    const auto timeout = std::chrono::duration_cast<Duration>(std::chrono::duration<double>(setup.timeout_s));
    Communicator communicator(*transport, *scheduler, {.routing = setup.routing, .timeout = timeout});
    try {
      communicator.join();
      body(communicator);
      communicator.leave();
    } catch (const std::exception& error) {
      communicator.abort(1, error.what());
      throw;
    }
    return 0;
  } catch (const std::exception& error) {
    fmt::print(stderr, "rank {}: {}\n", rank, error.what());
    return 1;
  }
}

int fork_ranks(const Setup& setup, TcpOptions options, const std::vector<Rank>& ranks,
               const std::function<void(Communicator&)>& body) {
  options.shared_memory = !setup.tcp_only;
  options.spin = ranks.size() <= std::thread::hardware_concurrency();
  for (const Rank rank : ranks) {
    const pid_t child = fork();
    if (child < 0) throw Error("cannot start a process");
    if (child > 0) continue;
    options.rank = rank;
    const int status = run_rank(
        setup, rank, [&] { return make_tcp_transport(options); }, body);
    std::fflush(stdout);
    _exit(status);
  }
  bool failed = false;
  for (int status = 0; wait(&status) > 0;) failed |= status != 0;
  return failed ? 1 : 0;
}

}  // namespace

void Setup::add_options(CLI::App& app) {
  const std::map<std::string, Routing> routings{
      {"auto", Routing::automatic}, {"direct", Routing::direct}, {"routed", Routing::routed}};
  app.option_defaults()->always_capture_default();
  auto* secret = app.add_option("--secret-file", secret_file);
  app.add_option("--hosts", hosts, "HOST[:PORT],...; run the same command on each")
      ->delimiter(',')
      ->needs(secret);
  app.add_option("--host-index", host_index);
  app.add_option("--machines", pretended_machines, "Without --hosts: route as if on so many machines");
  app.add_option("--processes", processes, "On all machines together");
  app.add_flag("--tcp-only", tcp_only, "Use no shared memory");
#ifdef SPIKEMUX_HAVE_MPI
  app.add_flag("--mpi", mpi, "Under mpirun, which must start as many as --processes says");
#endif
  app.add_option("--routing", routing)->transform(CLI::CheckedTransformer(routings));
  app.add_option("--delay-us", delay_us, "Added to every message's way");
  app.add_option("--timeout", timeout_s, "Seconds");
  app.add_option("--sources", sources, "Of each process");
  app.add_option("--spikes", spikes, "Of each process in each interval");
  app.add_option("--steps", steps, "Of an interval");
  app.add_option("--intervals", intervals);
}

void Setup::fire(Rank rank, Step k, std::vector<Spike>& fired) const {
  fired.resize(spikes);
  for (std::uint32_t i = 0; i < spikes; ++i) {
    const std::uint64_t draw = mix(mix(std::uint64_t{rank} << 32 | k) + i);
    const auto below = [](std::uint64_t bits, std::uint32_t limit) {
      return static_cast<std::uint32_t>((bits & 0xffffffff) * limit >> 32);
    };
    fired[i] = {interval(k).first + below(draw, steps), below(draw >> 32, sources) * processes + rank};
  }
}

std::vector<std::uint64_t> Setup::all_sources() const {
  std::vector<std::uint64_t> bits(placement().sources() / 64 + 1, ~std::uint64_t{0});
  return bits;
}

int run_processes(const Setup& setup, const std::function<void(Communicator&)>& body) {
#ifdef SPIKEMUX_HAVE_MPI
  if (setup.mpi) {
    const MpiSession session;
    if (session.size() != setup.processes)
      throw InputError("--processes is not the number that mpirun started");
    return run_rank(
        setup, session.rank(), [&] { return session.make_transport(); }, body);
  }
#endif
  if (setup.hosts.empty()) {
    const test::Loopback loopback(test::make_machines(setup.processes, setup.pretended_machines));
    std::vector<Rank> ranks(setup.processes);
    std::iota(ranks.begin(), ranks.end(), 0);
    return fork_ranks(setup, loopback.options(0), ranks, body);
  }
  if (setup.host_index >= setup.hosts.size()) throw InputError("--host-index is past the last machine");
  const TcpOptions options = options_from_hosts(setup);
  const auto ranks = options.machines.ranks_on(setup.host_index);
  return fork_ranks(setup, options, {ranks.begin(), ranks.end()}, body);
}

void Audit::add(std::span<const Spike> fired, std::span<const Spike> received) {
  for (const Spike spike : fired) fired_ += digest_of(spike);
  for (const Spike spike : received) received_ += digest_of(spike);
}

void Audit::check(Communicator& communicator) const {
  if (all_reduce(communicator, Channel::main, {fired_}, Reduction::sum)[0] != received_) {
    throw Error("the spikes received are not those that were fired");
  }
}

std::string summarize(Communicator& communicator, std::vector<Duration> times) {
  if (times.empty()) times.emplace_back();
  std::sort(times.begin(), times.end());
  const auto at = [&](std::size_t percent) { return times[(times.size() - 1) * percent / 100]; };
  const auto ns = [](Duration time) { return static_cast<std::uint64_t>(time.count()); };
  const std::uint64_t mean = ns(std::accumulate(times.begin(), times.end(), Duration{})) / times.size();
  const auto sums = all_reduce(communicator, Channel::main, {mean, ns(at(50)), ns(at(99))}, Reduction::sum);
  const auto longest = all_reduce(communicator, Channel::main, {ns(times.back())}, Reduction::max);
  const double scale = 1e-3 / communicator.size();
  return fmt::format("mean {:.1f} us, p50 {:.1f} us, p99 {:.1f} us, max {:.1f} us", sums[0] * scale,
                     sums[1] * scale, sums[2] * scale, longest[0] * 1e-3);
}

}  // namespace spikemux::bench
