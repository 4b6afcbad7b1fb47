// A witness in a shared folder. journal/witness-stores.md says what it assumes of NFS and Lustre.
//
//   spikemux-witness-KEY/    the record
//     VERSION/               its head. Renaming this is the compare-and-swap.
//       VERSION              the content
//       keep/                so that the head is never empty
//
// A listing only suggests the head. rmdir() confirms it: a file server must answer that call, and refuses it
// for a folder that is there and not empty.
#include <fmt/format.h>

#include <algorithm>
#include <cerrno>
#include <charconv>
#include <chrono>
#include <random>
#include <system_error>

#include "checkpoint/witness/folder_calls.hpp"

namespace spikemux {
namespace {

constexpr std::size_t count_digits = 16;
constexpr std::size_t random_digits = 32;
constexpr const char* keep = "keep";

/// A version is a count that each swap raises, and random digits. So names sort by age.
std::string make_version(std::uint64_t count) {
  std::random_device device;
  return fmt::format("{:016x}-{:08x}{:08x}{:08x}{:08x}", count, device(), device(), device(), device());
}

/// Above every count of a record that was lost here, whose backup may yet be copied into the new one.
std::uint64_t first_count() {
  const std::chrono::nanoseconds now = std::chrono::system_clock::now().time_since_epoch();
  return std::max<std::int64_t>(now.count(), 1);
}

/// 0 for a name that is no version.
std::uint64_t count_of(std::string_view name) {
  const auto is_hex = [](std::string_view digits) {
    return digits.find_first_not_of("0123456789abcdef") == std::string_view::npos;
  };
  if (name.size() != count_digits + 1 + random_digits || name[count_digits] != '-') return 0;
  if (!is_hex(name.substr(0, count_digits)) || !is_hex(name.substr(count_digits + 1))) return 0;
  std::uint64_t count = 0;
  std::from_chars(name.data(), name.data() + count_digits, count, 16);
  return count;
}

bool shows_filled_folder(int error) { return error == ENOTEMPTY || error == EEXIST; }

void require(int error, const char* action, const Path& path) {
  if (error == 0) return;
  throw DiskError(
      fmt::format("cannot {} {}: {}", action, path.string(), std::generic_category().message(error)));
}

/// For leftovers, which harm nobody, and which a later swap removes.
template <class Removal>
void if_possible(const Removal& removal) try {
  removal();
} catch (const DiskError&) {
  return;
}

class FolderWitness final : public Witness {
 public:
  FolderWitness(Path folder, std::uint64_t key, std::unique_ptr<FolderCalls> calls)
      : calls_(std::move(calls)),
        folder_(std::move(folder)),
        record_(folder_ / fmt::format("spikemux-witness-{:016x}", key)),
        draft_prefix_(fmt::format(".{}.", record_.filename().string())) {}

  std::optional<Entry> read() override {
    // A try fails if a swap overtakes it, or by an old cache, which that try clears.
    constexpr int tries = 32;
    std::string reason;
    for (int attempt = 0; attempt < tries; ++attempt) {
      try {
        if (auto entry = find_entry()) {
          // Whoever renamed it may have died before its sync.
          calls_->sync_folder(record_);
          calls_->sync_folder(folder_);
          return entry;
        }
        if (is_surely_missing()) return {};
        reason = fmt::format("{} shows no entry", record_.string());
      } catch (const DiskError& error) {
        reason = error.what();
      }
    }
    fail(reason);
  }

  std::optional<Entry> look() override { return calls_->shows_nothing_at(record_) ? std::nullopt : read(); }

  std::optional<std::string> swap(const std::optional<std::string>& from, ByteView content) override try {
    return from ? replace(*from, content) : create(content);
  } catch (const DiskError& error) {
    fail(error.what());
  }

 private:
  [[noreturn]] void fail(std::string_view reason) const {
    throw WitnessAway(fmt::format("the witness {} does not answer: {}", folder_.string(), reason));
  }

  /// True is the server's word.
  bool is_head(const std::string& version) {
    const int error = calls_->remove_folder(record_ / version);
    if (shows_filled_folder(error)) return true;
    if (error != ENOENT) require(error, "examine", record_ / version);
    return false;
  }

  /// There are several if a backup was copied into the record.
  std::string newest_listed_head() {
    std::string newest;
    for (const std::string& name : calls_->list(record_)) {
      if (count_of(name) > 0) newest = std::max(newest, name);
    }
    return newest;
  }

  std::optional<Entry> find_entry() {
    const std::string newest = newest_listed_head();
    if (newest.empty() || !is_head(newest)) return {};
    Bytes content = calls_->read(record_ / newest / newest);
    if (content.empty() && !is_head(newest)) return {};  // It is not lost, but has moved on.
    return Entry{newest, std::move(content)};
  }

  /// An empty folder is no record, and does not hinder its creation.
  bool is_surely_missing() {
    const int making = calls_->make_folder(record_);
    if (making == ENOENT || making == ENOTDIR) return true;  // and with it the whole folder
    if (making != EEXIST) require(making, "create", record_);
    const int error = calls_->remove_folder(record_);
    if (error != ENOENT && !shows_filled_folder(error)) require(error, "examine", record_);
    return error == 0;
  }

  std::optional<std::string> replace(const std::string& from, ByteView content) {
    if (count_of(from) == 0 || newest_listed_head() > from) return {};
    const std::string version = make_version(count_of(from) + 1);
    try {
      calls_->write(record_ / from / version, content);
      calls_->sync_folder(record_ / from);
    } catch (const DiskError&) {
      if_possible([&] { calls_->remove_file(record_ / from / version); });
      if (!is_head(from)) return {};
      throw;
    }
    // The content stays whatever the answer, since an earlier copy of the request may have worked.
    const int error = calls_->rename(record_ / from, record_ / version);
    if (error == ENOENT) return {};
    require(error, "rename", record_ / from);
    calls_->sync_folder(record_);
    if_possible([&] { remove_contents_before(version); });
    return version;
  }

  /// None of these can become the head again, however late this runs.
  void remove_contents_before(const std::string& version) {
    for (const std::string& name : calls_->list(record_ / version)) {
      const std::uint64_t count = count_of(name);
      if (count > 0 && count <= count_of(version) && name != version)
        calls_->remove_file(record_ / version / name);
    }
  }

  std::optional<std::string> create(ByteView content) {
    const std::string version = make_version(first_count());
    const Path draft = folder_ / (draft_prefix_ + version);
    if (folder_.filename().native().starts_with(pointer_folder_prefix)) {
      if (const int error = calls_->make_folder(folder_); error != EEXIST) require(error, "create", folder_);
      calls_->sync_folder(folder_.parent_path());
    }
    try {
      for (const Path& folder : {draft, draft / version, draft / version / keep}) {
        if (const int error = calls_->make_folder(folder); error != EEXIST) require(error, "create", folder);
      }
      calls_->write(draft / version / version, content);
      calls_->sync_folder(draft / version);
      calls_->sync_folder(draft);
      const int error = calls_->rename(draft, record_);
      if (error == ENOENT || shows_filled_folder(error)) {
        if_possible([&] { discard(version); });
        return {};
      }
      require(error, "rename", draft);
    } catch (const DiskError&) {
      if_possible([&] { discard(version); });
      if (!is_surely_missing()) return {};  // Its creator may have taken the draft for a leftover.
      throw;
    }
    calls_->sync_folder(folder_);
    if_possible([&] { discard_all_drafts(); });
    return version;
  }

  /// The rename shows that the draft has not become the record, to which a cached name would still lead.
  void discard(const std::string& version) {
    const Path rubbish = folder_ / (draft_prefix_ + version + ".old");
    calls_->rename(folder_ / (draft_prefix_ + version), rubbish);
    calls_->remove_file(rubbish / version / version);
    for (const Path& folder : {rubbish / version / keep, rubbish / version, rubbish})
      calls_->remove_folder(folder);
  }

  void discard_all_drafts() {
    for (const std::string& name : calls_->list(folder_)) {
      if (!name.starts_with(draft_prefix_)) continue;
      const std::string version = name.substr(draft_prefix_.size(), count_digits + 1 + random_digits);
      if (count_of(version) > 0) discard(version);
    }
  }

  std::unique_ptr<FolderCalls> calls_;
  Path folder_;
  Path record_;
  std::string draft_prefix_;
};

}  // namespace

std::unique_ptr<Witness> open_folder_witness(const Path& folder, std::uint64_t key,
                                             std::unique_ptr<FolderCalls> calls) {
  return std::make_unique<FolderWitness>(folder, key, std::move(calls));
}

std::unique_ptr<Witness> open_folder_witness(const Path& folder, std::uint64_t key) {
  return open_folder_witness(folder, key, make_system_folder_calls());
}

}  // namespace spikemux
