#include "checkpoint/witness/shared_folder.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "checkpoint/epoch/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

bool lies_in(const Path& path, const Path& folder) {
  std::error_code ignored;
  const Path relative = std::filesystem::relative(path, folder, ignored);
  return !relative.empty() && *relative.begin() != "..";
}

/// The error's message, or nothing.
std::string failure_of(const std::function<void()>& call) try {
  call();
  return {};
} catch (const DiskError& error) {
  return error.what();
}

/// Its file goes however the proof ends.
class Probe {
 public:
  Probe(Disk& disk, Path file) : disk_(disk), file_(std::move(file)) {}
  Probe(const Probe&) = delete;
  Probe& operator=(const Probe&) = delete;
  ~Probe() {
    if (is_made_) failure_of([&] { disk_.remove(file_); });
  }

  void make() {
    disk_.create(file_);
    is_made_ = true;
  }
  bool is_seen() const { return disk_.open(file_) != nullptr; }

 private:
  Disk& disk_;
  Path file_;
  bool is_made_ = false;
};

}  // namespace

std::string obstacle_to_witness(const Context& context, const Path& folder) {
  Communicator& communicator = context.communicator;
  const bool is_first = context.rank() == 0;
  // No machine has asked for this name before, so none can have cached that it is missing.
  const std::uint64_t name = all_reduce(
      communicator, Channel::main, {is_first ? communicator.scheduler().random() : 0}, Reduction::max)[0];
  const std::unique_ptr<Disk> disk = make_system_disk();  // An error here says nothing of the run's own disk.
  Probe probe(*disk, folder / fmt::format(".spikemux-probe-{:016x}", name));
  std::string obstacle =
      any_text_of_all(communicator, is_first ? failure_of([&] { probe.make(); }) : std::string());
  if (!obstacle.empty()) return obstacle;
  if (is_first_on_machine(communicator)) {
    const Machines& machines = communicator.machines();
    bool is_seen = false;
    failure_of([&] { is_seen = probe.is_seen(); });
    if (!is_seen) obstacle = machines.name(machines.of(context.rank())) + " does not share it";
    std::error_code ignored;
    const bool is_shared_run = context.sites.count() == 1 && equivalent(folder, context.folder, ignored);
    if (lies_in(folder, context.folder) && !is_shared_run) obstacle = "it lies in the run's folder";
  }
  return any_text_of_all(communicator, obstacle);
}

}  // namespace spikemux::checkpoint
