#include "launch/rank/vitals_watch.hpp"

#include <algorithm>
#include <bit>
#include <cstdint>

#include "launch/status/facts.hpp"
#include "launch/status/vitals_text.hpp"

namespace spikemux::launch {

void VitalsWatch::take(const sim::Vitals& vitals) {
  if (!legend_) legend_ = sim::legend_of(job_.model);
  std::string summary = summary_of(vitals, *legend_);
  {
    const std::lock_guard lock(mutex_);
    summary_ = std::move(summary);
  }
  if (!job_.settings.stop_above_hz || has_run_away()) return;
  for (std::size_t at = 0; at < vitals.rates_hz.size(); ++at) {
    // Parrots relay a stimulus, at any rate.
    if (vitals.rates_hz[at] <= *job_.settings.stop_above_hz ||
        job_.model.populations[at].model->counts_spikes)
      continue;
    runaway_ =
        std::max(runaway_, std::uint64_t{std::bit_cast<std::uint32_t>(vitals.rates_hz[at])} << 32 | at);
  }
  if (has_run_away()) state_runaway();
}

void VitalsWatch::store(const sim::Vitals& vitals) try {
  if (const Epoch epoch = communicator_.liveness().epoch; !file_ || epoch != epoch_of_file_) {
    file_.reset();
    disk_watch_.during("write", job_.folder / "status", [&] {
      job_.check_folder();
      file_.emplace(job_.folder, job_.manifest.run, epoch, legend_.value());
    });
    epoch_of_file_ = epoch;
  }
  file_.value().add(vitals);
} catch (const Error&) {  // A run must not end because it cannot be watched. The next reading tries again.
}

void VitalsWatch::flush() {
  if (file_) file_->flush();
}

std::string VitalsWatch::summary() const {
  const std::lock_guard lock(mutex_);
  return summary_;
}

void VitalsWatch::add_runaway(Report& report) const {
  if (!job_.settings.stop_above_hz) return;
  const std::uint64_t runaway = all_reduce(communicator_, Channel::main, {runaway_}, Reduction::max)[0];
  if (runaway == 0) return;
  state_runaway();
  report["runaway"] = {{"population", job_.model.populations.at(static_cast<std::uint32_t>(runaway)).name},
                       {"rate_hz", std::bit_cast<float>(static_cast<std::uint32_t>(runaway >> 32))}};
}

}  // namespace spikemux::launch
