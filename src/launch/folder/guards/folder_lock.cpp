// Each lock is one byte of the file, which stays empty: one that a member holds while it enters or changes
// the folder, one byte for each member, and far behind them one for each possible command, which its members
// hold together. Then comes one for each possible folder, since a copy by hard links shares the file.
// Then come those of the members that have done a Task, and last the signs of life of those that hold the
// first.
#include "launch/folder/guards/folder_lock.hpp"

#include <fcntl.h>
#include <fmt/format.h>

#include <thread>

#include "base/reading.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/guards/links.hpp"
#include "launch/status/facts.hpp"
#include "launch/status/limited_wait.hpp"
#include "launch/system/file_locks.hpp"
#include "launch/system/files.hpp"
#include "spikemux/scheduler.hpp"

namespace spikemux::launch {
namespace {

using namespace std::chrono_literals;

constexpr LockRange change_lock{0, 1};
constexpr std::int64_t first_member = 1;
constexpr std::int64_t first_command = std::int64_t{1} << 20;
constexpr std::int64_t first_folder = std::int64_t{1} << 60;
constexpr std::int64_t first_sign = std::int64_t{1} << 62;
constexpr std::int64_t signs_of_a_member = std::int64_t{1} << 32;
/// No command's own, so each takes it for another's.
constexpr LockRange closed_lock{first_command, 1};

/// The processes of a command that was just killed need a moment to go.
constexpr Duration wait_for_dying = 2s;

Path lock_file(const Path& folder) { return folder / "lock"; }

/// A thousand members may wait for their turn, and must leave the cores and the file server to the one that
/// has it.
Duration longer(Duration pause) {
  return pause < 25ms ? 2 * pause : std::min<Duration>(pause + pause / 8, 400ms);
}

bool keep_trying(Duration limit, const std::function<bool()>& attempt) {
  const auto deadline = std::chrono::steady_clock::now() + limit;
  for (Duration pause = 200us; !attempt(); pause = longer(pause)) {
    if (std::chrono::steady_clock::now() > deadline) return false;
    std::this_thread::sleep_for(pause);
  }
  return true;
}

/// It is bad input only if the user has named a place that can hold no run.
[[noreturn]] void refuse_place(std::string_view action, const Path& path, int error) {
  if (!shows_unfit_name(error)) throw ReadFailure(action, path, error);
  throw InputError(ReadFailure(action, path, error).what());
}

Descriptor open_lock_file(const Path& folder) try {
  const auto disk = make_system_disk();
  if (!is_a_folder(folder)) {
    try {
      create_directories(folder);
    } catch (const std::filesystem::filesystem_error& error) {
      if (!is_a_folder(folder)) refuse_place("create", folder, error.code().value());
    }
    disk->sync_folder(folder / "..");
  }
  const bool is_new = !is_there(lock_file(folder));
  Descriptor file(open(lock_file(folder).c_str(), O_RDWR | O_CREAT | O_NOFOLLOW | O_CLOEXEC, 0666));
  if (const int error = errno; !file) refuse_place("open", lock_file(folder), error);
  if (is_new) disk->sync_folder(folder);  // it shows whose the names are that follow
  return file;
} catch (const ReadFailure& failure) {
  if (!failure.is_denied()) throw;
  throw InputError(failure.what());
}

Misplaced overtaken(const Path& folder) {
  return Misplaced(
      fmt::format("this process has lost its lock of {}, and a later one has taken its place; it writes "
                  "nothing more there",
                  folder.string()));
}

LockRange lock_after(FolderLock::Task task) { return {first_sign - 1 - static_cast<int>(task), 1}; }

LockRange folder_lock(const Inode& folder) {
  return {first_folder + static_cast<std::int64_t>(folder.number % first_folder), 1};
}

/// The member that holds change_lock may be copying large edge files. It shows who it is, and that it is not
/// paused, by a lock that moves on: unlike a file's content, no network file system caches that.
class SignsOfLife {
 public:
  SignsOfLife(const Descriptor& file, Rank member)
      : file_(file), sign_(first_sign + member * signs_of_a_member) {
    try_lock(file_, {sign_, 1}, LockMode::shared);
    thread_ = std::thread([this] {
      while (!end_->wait(100ms)) move_on();
    });
  }
  SignsOfLife(const SignsOfLife&) = delete;
  ~SignsOfLife() {
    end_->notify();
    thread_.join();
    unlock(file_, {first_sign, 0});
  }

 private:
  void move_on() try {
    if (try_lock(file_, {sign_ + 1, 1}, LockMode::shared)) unlock(file_, {sign_++, 1});
  } catch (const std::exception&) {  // A missed sign is only silence.
  }

  const Descriptor& file_;
  std::int64_t sign_;
  std::unique_ptr<Signal> end_ = make_system_scheduler()->make_signal();
  std::thread thread_;
};

}  // namespace

FolderLock::FolderLock(const Path& folder, Digest command, Rank member,
                       const std::function<void(FolderLock&)>& on_entry, const Patience& patience,
                       const std::function<bool()>& can_follow)
    : FolderLock(folder, member, patience) {
  command_ = command;
  bool entered = false;
  const auto enter = [&] {
    open_and_lock(
        [&] {
          entered = try_enter();
          if (!entered) return;
          on_entry(*this);
          try_lock(file_, lock_after(Task::entering), LockMode::shared);
        },
        {Task::entering, can_follow});
    return entered;
  };
  keep_trying(wait_for_dying, enter);
  for (LimitedWait wait(patience.with_silent, patience.speaks); patience.outwaits_commands && !entered;
       enter()) {
    state_wait({});
    wait.go_on(fmt::format("an earlier command to leave {}", folder.string()));
    std::this_thread::sleep_for(250ms);
  }
  if (!entered) {
    throw InputError(fmt::format("{} is in use by a run that is still going on; see: spikemux status {}",
                                 folder.string(), shell_word(folder)));
  }
}

FolderLock::FolderLock(Path folder, Rank member, const Patience& patience)
    : folder_(std::move(folder)), member_(member), patience_(patience) {}

void FolderLock::if_unused(const Path& folder, const Patience& patience,
                           const std::function<void()>& change) {
  FolderLock lock(folder, 0, patience);
  lock.open_and_lock(
      [&] {
        if (lock.alone()) change();
      },
      {});
}

void FolderLock::open_and_lock(const std::function<void()>& change, const Following& following) {
  bool is_current = false;
  for (int attempt = 0; attempt < 3 && !is_current; ++attempt) {  // the file may be replaced meanwhile
    file_ = open_lock_file(folder_);
    opened_folder_ = hold_open(folder_);
    file_inode_ = Inode(file_, lock_file(folder_));
    folder_inode_ = Inode(opened_folder_, folder_);
    with_change_lock(
        [&] {
          is_current = holds_folder() && !leave_to_other_folder();
          if (is_current) change();
        },
        following);
  }
}

void FolderLock::exclusively(const std::function<void()>& change, const Following& following) {
  with_change_lock(
      [&] {
        check_folder();
        for (const char* name : own_folders) require_no_link(folder_, folder_ / name);
        change();
        if (following.can_follow) try_lock(file_, lock_after(following.task), LockMode::shared);
      },
      following);
}

void FolderLock::begin_tenure() {
  tenure_.emplace(folder_, member_, [this] {
    // It may have slept since it took the locks.
    if (!try_lock(file_, change_lock, mode()) || !try_enter()) throw overtaken(folder_);
    return alone();
  });
}

void FolderLock::close() { try_lock(file_, closed_lock, LockMode::shared); }

LockMode FolderLock::mode() const { return follows_ ? LockMode::shared : LockMode::exclusive; }

void FolderLock::await_change_lock(const Following& following) {
  const auto take = [&] {
    follows_ = following.can_follow && locked_by_another(file_, lock_after(following.task));
    return try_lock(file_, change_lock, mode());
  };
  LimitedWait silent(patience_.with_silent, patience_.speaks);
  LimitedWait busy(patience_.with_busy, false);
  std::int64_t last_sign = 0;
  for (Duration pause = 200us; !take(); pause = longer(pause)) {
    const std::int64_t sign = lock_of_another(file_, {first_sign, 0}).value_or(0);
    if (sign / signs_of_a_member != last_sign / signs_of_a_member) busy.start_anew();
    if (sign != std::exchange(last_sign, sign)) silent.start_anew();
    const std::string holder = sign < first_sign ? "another process"
                                                 : fmt::format("{} {}", patience_.member_word,
                                                               (sign - first_sign) / signs_of_a_member);
    // The holder may be of an earlier command, whose ranks lay on other nodes.
    if (silent.waited() > 500ms) state_wait_for_any_rank();
    silent.go_on(fmt::format("{}, which holds the lock of {} and gives no sign", holder, folder_.string()));
    if (silent.waited() < 500ms)
      busy.go_on(fmt::format("{}, which is still setting up {}", holder, folder_.string()));
    std::this_thread::sleep_for(pause);
  }
}

void FolderLock::with_change_lock(const std::function<void()>& change, const Following& following) {
  {
    await_change_lock(following);
    const auto leave = [](FolderLock* lock) {
      unlock(lock->file_, change_lock);
      lock->follows_ = false;
    };
    const std::unique_ptr<FolderLock, decltype(leave)> inside(this, leave);
    const SignsOfLife signs(file_, member_);
    forget_missing_names(folder_);
    if (!follows_ || following.can_follow()) return change();
  }
  with_change_lock(change, {});
}

// One that follows counts as having come before the other left, so that no two do what only a lone one may.
bool FolderLock::alone() const { return !follows_ && !locked_by_another(file_, {first_member, 0}); }

void FolderLock::leave() { unlock(file_, {first_member, 0}); }

// Both are kept open, so that no new file or folder can get their numbers.
bool FolderLock::holds_folder() const {
  return Inode(lock_file(folder_)).is(file_inode_.value()) && Inode(folder_).is(folder_inode_.value());
}

bool FolderLock::has_lost_folder() const try { return !holds_folder(); } catch (const ReadFailure&) {
  return false;
}

void FolderLock::check_folder() const {
  if (holds_folder()) {
    if (tenure_ && tenure_->has_passed_on()) throw overtaken(folder_);
    return;
  }
  throw Misplaced(fmt::format(
      "{}, or its lock, was moved or removed while the run went on; nothing more is written under that name",
      folder_.string()));
}

/// Takes the name away from a file that is also another folder's lock, unless a command holds it for this
/// folder. Those of earlier releases do not say for which.
bool FolderLock::leave_to_other_folder() {
  if (Inode(file_, lock_file(folder_)).names < 2) return false;
  const bool names_a_folder = locked_by_another(file_, {first_folder, 0});
  if (names_a_folder ? locked_by_another(file_, folder_lock(Inode(opened_folder_, folder_))) : !alone())
    return false;
  return unlink(lock_file(folder_).c_str()) == 0;
}

bool FolderLock::try_enter() {
  const std::int64_t ours = first_command + 1 + static_cast<std::int64_t>(command_ >> 8);
  const bool another_command = locked_by_another(file_, {first_command, ours - first_command}) ||
                               locked_by_another(file_, {ours + 1, first_folder - ours - 1});
  return !another_command && try_lock(file_, {first_member + member_, 1}, LockMode::exclusive) &&
         try_lock(file_, {ours, 1}, LockMode::shared) &&
         try_lock(file_, folder_lock(Inode(opened_folder_, folder_)), LockMode::shared);
}

bool is_in_use(const Path& folder) {
  const Path file = lock_file(folder);
  if (link_status_of(file).type() != std::filesystem::file_type::regular) return false;
  const Descriptor opened(open(file.c_str(), O_RDONLY | O_CLOEXEC));  // The folder may be a read-only backup.
  if (!opened) throw ReadFailure("open", file, errno);
  return locked_by_another(opened, {first_member, 0});
}

std::function<bool(Rank member)> members_in(const Path& folder) {
  return [file = std::make_shared<Descriptor>(open_or_create(lock_file(folder)))](Rank member) {
    return locked_by_another(*file, {first_member + member, 1});
  };
}

}  // namespace spikemux::launch
