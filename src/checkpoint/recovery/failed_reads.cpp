#include "checkpoint/recovery/failed_reads.hpp"

#include <fmt/format.h>

#include "checkpoint/epoch/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

bool is_summary(const Path& file) { return SummaryId::parse(file.filename().native()).has_value(); }

/// Collective. The user has accepted the errors that the command found, and not those that come while it
/// runs.
bool is_accepted(Communicator& communicator, const RecoveryOptions& options) {
  return holds_anywhere(communicator, Channel::main, options.accepts_lost_steps) &&
         !holds_anywhere(communicator, Channel::main, options.reported.epoch != 0);
}

}  // namespace

std::string failures_anywhere(Communicator& communicator, const NotingDisk& disk,
                              const NotingDisk::Filter& wanted) {
  const Machines& machines = communicator.machines();
  std::string own = disk.failures(wanted);
  if (!own.empty() && machines.count() > 1) own = machines.name(machines.of(communicator.rank())) + " " + own;
  return any_text_of_all(communicator, own);
}

void refuse_loss_by_failed_reads(const Context& context, const Findings& found, const Mark& mark, Step held,
                                 const RecoveryOptions& options) {
  const Step step = found.choice.step();
  const bool goes_back =
      step < std::max(mark.saved, context.origin_step()) || found.record.whole_through() < held;
  if (!goes_back && (found.summary || step >= held)) return;
  const std::string failures =
      failures_anywhere(context.communicator, options.disk, goes_back ? NotingDisk::Filter() : is_summary);
  if (failures.empty() || is_accepted(context.communicator, options)) return;
  std::string text = fmt::format("{}; the steps up to {} are kept, so resume once the disk works again",
                                 failures, std::max({mark.saved, held, context.origin_step()}));
  if (step >= context.origin_step())
    text += fmt::format("; if the error lasts, add --accept-lost-steps to recompute from step {}", step);
  throw Fault(text);
}

}  // namespace spikemux::checkpoint
