// Keeps a run's folder within RunOptions::disk_budget. See journal/disk-budget.md.
//
// Many processes may write into one folder, and measuring it takes a request for each file. So its leader
// measures it before each save, and the processes divide what is left. Between saves, only the leader writes.
#pragma once

#include <atomic>
#include <mutex>

#include "checkpoint/epoch/context.hpp"

namespace spikemux::checkpoint {

/// Without a budget, it only passes the calls on. With one, a write that does not fit throws OverQuota.
class BudgetedDisk final : public Disk {
 public:
  BudgetedDisk(Disk& disk, Path folder, std::optional<std::uint64_t> budget);

  /// Before a recovery, in whose first part only leaders write much.
  void leave_to_leader(const Context& context);
  /// Collective, before a part of a recovery in which all write, and none can tell how much. Each then writes
  /// no more than a *lease* between two measurements, and leaves room for the others' leases.
  void share_out(const Context& context);
  /// Collective, before a save in which this process writes about so many bytes. It then keeps to its grant.
  /// `is_refilled` says that the site is still getting its record back.
  void grant(const Context& context, std::uint64_t bytes, bool is_refilled);
  /// Once all processes have written that save.
  void end_grant();

  std::unique_ptr<File> create(const Path& file) override;
  void remove(const Path& path) override;
  std::uint64_t free_bytes(const Path& folder) override;

  std::unique_ptr<File> open(const Path& file) override { return disk_.open(file); }
  void make_folder(const Path& folder) override { disk_.make_folder(folder); }
  std::vector<std::string> list(const Path& folder) override { return disk_.list(folder); }
  std::vector<std::string> list_folders(const Path& folder) override { return disk_.list_folders(folder); }
  bool is_folder(const Path& path) override { return disk_.is_folder(path); }
  bool leads_elsewhere(const Path& path) override { return disk_.leads_elsewhere(path); }
  std::uint64_t used_bytes(const Path& folder) override { return disk_.used_bytes(folder); }
  bool link(const Path& file, const Path& name) override { return disk_.link(file, name); }
  void rename(const Path& from, const Path& to) override { disk_.rename(from, to); }
  void sync_folder(const Path& folder) override { disk_.sync_folder(folder); }

 private:
  class BudgetedFile;

  struct Survey {
    std::uint64_t left = 0;
    std::uint64_t wanted = 0;  ///< By all processes of the site.
  };

  /// Collective.
  Survey survey(const Context& context, std::uint64_t wanted);
  std::uint64_t measure_left();
  std::uint64_t largest_write();
  /// Calls `write` if the folder may grow by so many bytes.
  void spend(std::uint64_t bytes, const Path& file, const std::function<void()>& write);

  Disk& disk_;
  const Path folder_;
  const std::optional<std::uint64_t> budget_;
  std::atomic<std::uint64_t> sharers_ = 1;  // the processes that write into the folder
  std::atomic<std::uint64_t> being_written_ = 0;

  std::mutex mutex_;             // for the fields below
  std::uint64_t allowance_ = 0;  // what this process may write without measuring
  std::uint64_t spent_ = 0;
  bool keeps_to_grant_ = false;
  std::optional<std::uint64_t> lease_;  // equal for all processes of the folder
};

}  // namespace spikemux::checkpoint
