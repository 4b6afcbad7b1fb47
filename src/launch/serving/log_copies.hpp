// Keeps the log of a script's changes in every machine's folder, so that a saved step outlives any one disk.
#pragma once

#include "launch/folder/files/change_file.hpp"
#include "launch/folder/guards/disk_watch.hpp"
#include "launch/rank/job.hpp"
#include "spikemux/communicator.hpp"

namespace spikemux::launch {

/// settle(), shorten() and update() are collective. The first rank of each machine keeps its copy.
class LogCopies {
 public:
  LogCopies(Communicator& communicator, const Path& folder, const std::function<void()>& check_folder,
            DiskWatch& disk_watch);

  /// In every epoch, before the log is used: gives the first rank the longest one, and returns it there. It
  /// may be another history's, so it stays a draft until update(), unless the script returns or the first
  /// rank's own `is_in_use`. It throws InputError if a machine's own is not the beginning of that, or if a
  /// machine has stored steps that it does not reach. Unless the script is there, the first rank also gets
  /// the parting edit.
  ///
  /// A script that goes on in a later job takes back all that follows its last Simulate. So the copy of a
  /// machine that has missed such a job counts only up to there. If the script returns, it can repeat
  /// any change, so such a copy counts only as far as that machine's own saved steps.
  ///
  /// It trusts the seals of that `launch`, if it is not 0.
  sim::FoundLog settle(const Job& job, std::uint64_t launch, bool script_returns, bool is_in_use);
  /// The last step that any machine had saved or recorded at settle().
  Step reached() const { return reached_; }
  Step saved() const { return saved_; }
  /// Makes every copy but the first rank's end where its `log` does, and drops their parting edit.
  void shorten(const ChangeFile* log);
  /// Makes every copy hold the first rank's `log`, which is null elsewhere, and syncs it. With `checks_all`,
  /// it also looks for damage in what was copied before. Returns the log's end.
  sim::LogPlace update(const ChangeFile* log, bool checks_all);

  bool keeps_one() const { return keeps_; }
  Disk& disk() { return *disk_; }
  LogSeal& seal() { return seal_; }

 private:
  enum Lack : std::uint64_t { nothing, new_entries, everything };

  std::uint64_t highest(std::uint64_t own);
  void refuse_parted_logs(Rank source, const sim::FoundLog& own);
  void fetch_parting_edit(Step step);
  /// Before the log's `end` is copied, so that no copy passes for a whole one.
  void note_lost_parting_edit(const ChangeFile* log, const sim::LogPlace& end);
  /// From the one rank that has a `log` to all. `take` gets the bytes and their offset.
  void pass_on(std::optional<sim::KnownLog> log, std::uint64_t first, std::uint64_t end,
               const std::function<void(std::uint64_t, ByteView)>& take);
  /// A former first machine also has a spare, which goes if it has entries that the new copy lacks.
  void install(LogDraft& draft);
  Lack own_lack(const sim::LogPlace& end, bool checks_all);
  /// Collective. The earliest place after which any machine lacks entries.
  sim::LogPlace first_lacked(Lack lack, const sim::LogPlace& end, bool have_copied_alike);

  Communicator& communicator_;
  DiskWatch& disk_watch_;
  std::unique_ptr<Disk> disk_;
  bool keeps_;
  Path folder_;
  Path file_;
  LogSeal seal_;
  std::optional<LogDraft> fetched_;
  Step reached_ = 0;
  Step saved_ = 0;
  sim::LogPlace copied_;  // in this epoch
  std::optional<std::uint64_t> inode_at_start_;
};

}  // namespace spikemux::launch
