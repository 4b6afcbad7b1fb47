#include "checkpoint/epoch/budgeted_disk.hpp"

#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <system_error>
#include <utility>

#include "checkpoint/epoch/collectives.hpp"

namespace spikemux::checkpoint {
namespace {

/// Kept back for each process's new folders and last blocks, and for the application's small files.
constexpr std::uint64_t small_files_bytes = 64 << 10;
/// In a recovery, the leases of a folder's processes add up to one of so many parts of its free room. That
/// much may stay unused, and each process measures the folder about so often while it fills.
constexpr std::uint64_t parts_of_free_room = 16;
/// A lease also has this, out of the room for small files.
constexpr std::uint64_t least_lease = small_files_bytes / 2;

std::uint64_t less(std::uint64_t bytes, std::uint64_t taken) { return bytes - std::min(bytes, taken); }

std::uint64_t size_unless_unread(Disk& disk, const Path& path) try {
  const std::unique_ptr<File> file = disk.is_folder(path) ? nullptr : disk.open(path);
  return file ? file->size() : 0;
} catch (const DiskError&) {  // The next measurement shows its room.
  return 0;
}

}  // namespace

class BudgetedDisk::BudgetedFile final : public File {
 public:
  BudgetedFile(BudgetedDisk& disk, Path path, std::unique_ptr<File> file)
      : disk_(disk), path_(std::move(path)), file_(std::move(file)) {}

  void write(std::uint64_t offset, ByteView bytes) override {
    do {
      const ByteView piece = bytes.first(std::min<std::uint64_t>(bytes.size(), disk_.largest_write()));
      disk_.spend(piece.size(), path_, [&] { file_->write(offset, piece); });
      offset += piece.size();
      bytes = bytes.subspan(piece.size());
    } while (!bytes.empty());
  }
  std::uint64_t size() override { return file_->size(); }
  std::size_t read(std::uint64_t offset, std::span<std::byte> into) override {
    return file_->read(offset, into);
  }
  void begin_sync() override { file_->begin_sync(); }
  void bypass_cache() override { file_->bypass_cache(); }
  void sync() override { file_->sync(); }

 private:
  BudgetedDisk& disk_;
  Path path_;
  std::unique_ptr<File> file_;
};

BudgetedDisk::BudgetedDisk(Disk& disk, Path folder, std::optional<std::uint64_t> budget)
    : disk_(disk), folder_(std::move(folder)), budget_(budget) {}

std::uint64_t BudgetedDisk::measure_left() {
  const std::uint64_t unseen = being_written_;
  return less(budget_.value(), disk_.used_bytes(folder_) + unseen + sharers_ * small_files_bytes);
}

BudgetedDisk::Survey BudgetedDisk::survey(const Context& context, std::uint64_t wanted) {
  const std::size_t at = 2 * std::size_t{context.site()};
  std::vector<std::uint64_t> sums(2 * std::size_t{context.sites.count()});
  sums[at] = context.leads() ? measure_left() : 0;
  sums[at + 1] = wanted;
  sums = all_reduce(context.communicator, Channel::main, sums, Reduction::sum);
  return {sums[at], sums[at + 1]};
}

void BudgetedDisk::leave_to_leader(const Context& context) {
  sharers_ = context.sites.ranks_on(context.site()).size();
  end_grant();
}

void BudgetedDisk::share_out(const Context& context) {
  if (!budget_) return;
  context.communicator.barrier(Channel::main);  // so that all have written and removed what they meant to
  const std::uint64_t left = survey(context, 0).left;
  const std::lock_guard lock(mutex_);
  allowance_ = left / (parts_of_free_room * sharers_);
  if (sharers_ > 1) lease_ = allowance_;
}

std::uint64_t BudgetedDisk::largest_write() {
  const std::lock_guard lock(mutex_);
  return lease_ ? *lease_ + least_lease : ~std::uint64_t{0};
}

void BudgetedDisk::grant(const Context& context, std::uint64_t bytes, bool is_refilled) {
  if (!budget_ || context.communicator.size() == context.sites.count()) return;  // No folder is shared.
  std::unique_lock lock(mutex_);
  const std::uint64_t spent_before = spent_;
  lock.unlock();
  const std::uint64_t own = bytes + small_files_bytes;
  const auto [left, wanted] = survey(context, own);
  // Half of what the save does not need is the leader's, since the record grows meanwhile. Nearly all is,
  // while it gets back a record that it has lost.
  const std::uint64_t spare = less(left, wanted);
  const std::uint64_t for_record = spare - spare / (is_refilled ? parts_of_free_room : 2);
  const double share = static_cast<double>(own) / static_cast<double>(wanted);
  const auto granted = static_cast<std::uint64_t>(share * static_cast<double>(left - for_record));
  lock.lock();
  allowance_ = less(granted + (context.leads() ? for_record : 0), spent_ - spent_before);
  keeps_to_grant_ = sharers_ > 1;
  lease_.reset();
}

void BudgetedDisk::end_grant() {
  const std::lock_guard lock(mutex_);
  keeps_to_grant_ = false;
  lease_.reset();
  allowance_ = 0;  // Others may add files to the folder too.
}

void BudgetedDisk::spend(std::uint64_t bytes, const Path& file, const std::function<void()>& write) {
  std::unique_lock lock(mutex_);
  if (bytes > allowance_ && !keeps_to_grant_) {
    const std::uint64_t spent_before = spent_;
    lock.unlock();  // A simulated disk may switch to another task.
    const std::uint64_t measured = measure_left();
    lock.lock();
    // No measurement shows what the others may yet write.
    const std::uint64_t left = less(measured, spent_ - spent_before + (sharers_ - 1) * lease_.value_or(0));
    if (!keeps_to_grant_)
      allowance_ = std::min(left, lease_ ? *lease_ + least_lease : bytes + left / (2 * sharers_));
  }
  if (bytes > allowance_) {
    throw OverQuota(fmt::format("cannot write {}: {}, by the run's budget of {:.6g} MB", file.string(),
                                std::generic_category().message(EDQUOT),
                                static_cast<double>(budget_.value()) / 1e6));
  }
  allowance_ -= bytes;
  spent_ += bytes;
  being_written_ += bytes;
  lock.unlock();
  try {
    write();
  } catch (...) {
    being_written_ -= bytes;
    throw;
  }
  being_written_ -= bytes;
}

std::unique_ptr<File> BudgetedDisk::create(const Path& file) {
  std::unique_ptr<File> created = disk_.create(file);
  return budget_ ? std::make_unique<BudgetedFile>(*this, file, std::move(created)) : std::move(created);
}

void BudgetedDisk::remove(const Path& path) {
  // A kept step may still hold a checkpoint's file.
  const bool frees_room = budget_ && path.parent_path() == record_in(folder_);
  const std::uint64_t bytes = frees_room ? size_unless_unread(disk_, path) : 0;
  disk_.remove(path);
  const std::lock_guard lock(mutex_);
  if (keeps_to_grant_) allowance_ += bytes;  // Whoever may measure does that instead.
}

std::uint64_t BudgetedDisk::free_bytes(const Path& folder) {
  const std::uint64_t told = disk_.free_bytes(folder);
  return budget_ ? std::min(told, measure_left()) : told;
}

}  // namespace spikemux::checkpoint
