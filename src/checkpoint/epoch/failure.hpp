// What an error on one process means for the others.
#pragma once

#include <exception>

#include "checkpoint/epoch/context.hpp"
#include "spikemux/run.hpp"

namespace spikemux::checkpoint {

/// Ends every blocking call on every process: with EpochEnded after Damage, which a recovery can mend, and
/// otherwise with PeerAborted.
void spread_failure(Communicator& communicator, const std::exception_ptr& error);

/// Ends the epoch, so that all go back to the last save. Gives the EpochEnded to throw.
std::exception_ptr go_back(const Context& context, const std::string& why);

/// A later epoch in a shared folder removes this one's files, and merges its segments. For a DiskError or
/// Damage beside such an epoch, this ends the own one and returns EpochEnded, so the next join decides who
/// keeps the rank. Else `error`.
std::exception_ptr unless_overtaken(const Context& context, const std::exception_ptr& error);

/// Likewise ends the epoch and throws EpochEnded, for a file that is not there.
void throw_if_overtaken(const Context& context);

/// For a recovery, which tells of damage and goes on. Throws EpochEnded instead of telling what only a later
/// epoch may have caused.
class NoticesUnlessOvertaken final : public RunObserver {
 public:
  NoticesUnlessOvertaken(const Context& context, RunObserver& observer)
      : context_(context), observer_(observer) {}
  void on_notice(const std::string& text) override;

 private:
  const Context& context_;
  RunObserver& observer_;
};

}  // namespace spikemux::checkpoint
