// Keeps a kept script's answers on a second disk, so that the script can go on after the loss of its own.
//
// They can be far larger than the log of changes, so only one further machine gets them, as for the state.
#pragma once

#include "launch/rank/job.hpp"
#include "launch/serving/answer_file.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// fetch() and update() are collective, and do nothing unless a script keeps its run on several machines.
class AnswerCopies {
 public:
  /// It keeps the references.
  AnswerCopies(Communicator& communicator, const Job& job, Disk& disk, DiskWatch& watch);

  /// See LogSeal::use_for().
  void use_seals_for(std::uint64_t launch);
  /// Of the first machine's files.
  const LogSeal& first_seal() const { return first_seal_; }

  /// If the first rank's answers end before the `saved` step, it gets the copy that reaches furthest. `own`
  /// is null on other ranks, and before the first has opened its file. Returns whether it has got any.
  bool fetch(const AnswerFile* own, Step saved);
  /// Brings the copy up to the first rank's last events, and syncs it. With `checks_all`, it also looks for
  /// damage in what was copied before.
  void update(const AnswerFile* own, bool checks_all);

 private:
  /// 0 if the folder of every machine has the first rank's own file.
  Rank choose_keeper(const sim::LogPlace& end);
  /// Appends the bytes of the `log` from `first` to `end` to the receiver's copy, or replaces that if `first`
  /// is 0.
  void send(Rank sender, Rank receiver, std::optional<sim::KnownLog> log, std::uint64_t first,
            std::uint64_t end);

  Communicator& communicator_;
  const Job& job_;
  Disk& disk_;
  bool is_needed_;
  bool may_keep_;
  Path file_;
  LogSeal first_seal_;
  LogSeal seal_;
  std::unique_ptr<File> copy_;  // only what this process has written, or what is sealed, is trusted
  sim::LogPlace copied_;
};

}  // namespace spikemux::launch
