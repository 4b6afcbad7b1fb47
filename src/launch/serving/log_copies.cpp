#include "launch/serving/log_copies.hpp"

#include <fmt/format.h>

#include <algorithm>

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/parting_edit.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/serving/outbound.hpp"
#include "launch/status/progress.hpp"
#include "launch/system/files.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

std::optional<std::uint64_t> known_inode(const Path& file) try {
  return Inode(file).number;
} catch (const ReadFailure&) {
  return {};
}

}  // namespace

LogCopies::LogCopies(Communicator& communicator, const Path& folder,
                     const std::function<void()>& check_folder, DiskWatch& disk_watch)
    : communicator_(communicator),
      disk_watch_(disk_watch),
      disk_(disk_watch.watch(make_guarded_disk(folder, check_folder))),
      keeps_(speaks_for_machine(communicator.rank(), communicator.machines(), {})),
      folder_(folder),
      file_(model_folder(folder) / sim::change_log_name),
      seal_(disk_watch, folder / log_seal_name, check_folder) {}

std::uint64_t LogCopies::highest(std::uint64_t own) {
  return all_reduce(communicator_, Channel::main, {own}, Reduction::max)[0];
}

sim::FoundLog LogCopies::settle(const Job& job, std::uint64_t launch, bool script_returns, bool is_in_use) {
  const Manifest& manifest = job.manifest;
  const Rank rank = communicator_.rank();
  copied_ = {};
  fetched_.reset();
  seal_.use_for(launch);
  sim::FoundLog own;
  sim::LogPlace sealed;
  const auto on_loss = [&] { seal_.remove(); };
  StoredSteps stored;
  if (keeps_) {
    forget_missing_names(file_.parent_path());
    remove_log_drafts(*disk_, file_.parent_path());
    inode_at_start_ = known_inode(file_);
    sealed = seal_.find({&file_, 1}).place;
    own = sim::FoundLog(file_.parent_path(), sealed);
    stored = stored_steps(*disk_, folder_);
  }
  const Step own_reach = std::max(stored.saved, stored.recorded);
  const auto most = all_reduce(communicator_, Channel::main,
                               {own_reach, own.end.last_step, stored.epoch, stored.saved}, Reduction::max);
  saved_ = static_cast<Step>(most[3]);
  reached_ = static_cast<Step>(most[0]);
  const Step last = own.end.last_step;
  const std::uint64_t found_bytes = own.end.bytes;
  const bool has_missed_epoch = stored.epoch < most[2];
  const bool is_whole = own.end.entries > 0 && own.end.goal.passed >= own_reach;
  const bool newest_rules = script_returns && highest(!has_missed_epoch && is_whole ? 1 : 0) != 0;
  const std::uint64_t gone_on_to = std::max(highest(has_missed_epoch ? 0 : last), std::min(most[0], most[1]));
  if (has_missed_epoch && own_reach <= last && (newest_rules || last < gone_on_to))
    own.end = after_simulate_to(newest_rules ? own_reach : last, own, sealed, on_loss);
  if (own.end.bytes < found_bytes) seal_.remove();
  const std::uint64_t longest = highest(own.end.bytes);
  own.require_no_more_than(longest);
  const auto source = static_cast<Rank>(~highest(own.end.bytes == longest ? ~std::uint64_t{rank} : 0));
  sim::LogPlace end = place_of(communicator_, source, own.end);
  refuse_parted_logs(source, own);
  require_changes_until(reached_, folder_, manifest, end, job.is_served && !script_returns);
  if (manifest.script_end && end.entries < manifest.script_end->entries) {
    throw InputError(fmt::format(
        "{} has lost some of the script's changes up to step {} since the run was resumed; put it back, or "
        "resume again, which goes on without them unless saved steps rest on them",
        file_.string(), manifest.script_end->step));
  }
  if (!job.is_served) fetch_parting_edit(end.last_step);
  if (source != 0) {
    if (rank == 0) fetched_.emplace(*disk_, own.files.front());
    pass_on(rank == source ? std::optional(sim::KnownLog(own.files, end, {}, on_loss)) : std::nullopt, 0,
            end.bytes, [&](std::uint64_t, ByteView bytes) {
              if (fetched_) fetched_->write(bytes);
            });
  }
  if (fetched_ && (script_returns || is_in_use)) {  // The script vouches for the history.
    fetched_->install();
    copy_log(*disk_, {own.files, end}, own.files.back());
  } else if (fetched_) {
    own.files = {fetched_->path()};
  } else if (rank == 0 && script_returns && end.bytes < found_bytes) {
    ChangeFile(*disk_, seal_, own, own.files).renew();
  }
  if (end.entries == 0) end.begin(manifest.model);
  own.end = end;
  return own;
}

void LogCopies::fetch_parting_edit(Step step) {
  const Rank rank = communicator_.rank();
  const std::optional<Bytes> own = keeps_ ? read_parting_edit(folder_, step) : std::nullopt;
  const std::uint64_t source = ~highest(own ? ~std::uint64_t{rank} : 0);
  if (source == 0 || source >= communicator_.size()) return;
  const Bytes edit = broadcast(communicator_, own && rank == source ? *own : Bytes());
  if (rank == 0) add_parting_edit(*disk_, folder_, step, edit);
}

void LogCopies::note_lost_parting_edit(const ChangeFile* log, const sim::LogPlace& end) {
  const auto lacks_it = [&] {
    return unlogged_parting_edit(folder_, log->read(), end.last_step).has_value();
  };
  const bool is_lost = log != nullptr && disk_watch_.during("read", file_, lacks_it);
  if (highest(is_lost ? 1 : 0) != 0 && keeps_) add_parting_edit(*disk_, folder_, end.last_step, {});
}

// An entry's checksum covers all before it, so a log is the beginning of one that has its last checksum.
void LogCopies::refuse_parted_logs(Rank source, const sim::FoundLog& own) {
  Bytes last;
  if (ByteWriter out(last); own.end.entries > 0) own.end.put(out);
  const Bytes all = broadcast(communicator_, std::move(last));
  bool are_parted = false;
  for (ByteReader in(all); communicator_.rank() == source && !in.empty();) {
    const sim::LogPlace place = sim::LogPlace::get(in);
    // A failed read is no difference, so it is not has_place().
    const auto has_it = [&](const Path& file) {
      return sim::LogReader(file, place).place().chain == place.chain;
    };
    are_parted |= place.chain != own.end.chain && std::ranges::none_of(own.files, has_it);
  }
  if (highest(are_parted ? 1 : 0) == 0) return;
  throw InputError(fmt::format(
      "{} differs between the machines, since the run has gone on in two ways; keep one: move the whole run "
      "folder away on the machines that have the other",
      file_.string()));
}

void LogCopies::pass_on(std::optional<sim::KnownLog> log, std::uint64_t first, std::uint64_t end,
                        const std::function<void(std::uint64_t, ByteView)>& take) {
  for (std::uint64_t at = first; at < end;) {
    const Bytes bytes = broadcast(communicator_, log ? log->next_bytes() : Bytes());
    take(at, bytes);
    at += bytes.size();
  }
}

LogCopies::Lack LogCopies::own_lack(const sim::LogPlace& end, bool checks_all) {
  if (!keeps_ || communicator_.rank() == 0) return nothing;
  forget_missing_names(file_.parent_path());
  if (copied_.bytes == 0) {
    // What follows the seal may be in memory only. One that shares the folder has sealed all.
    if (const sim::LogPlace sealed = seal_.find({&file_, 1}).place;
        sealed.entries > 0 && sealed.bytes <= end.bytes) {
      copied_ = sealed;
      return sealed.chain == end.chain ? nothing : new_entries;
    }
    // As in ChangeFile::renew(), only a file of this epoch is trusted. One that shares the folder has made
    // it.
    const std::optional<std::uint64_t> inode = known_inode(file_);
    const bool is_new = inode && inode_at_start_ && inode != inode_at_start_;
    return is_new && is_known_to_hold(file_, {}, end) ? nothing : everything;
  }
  if (!is_known_to_hold(file_, checks_all ? sim::LogPlace() : copied_, copied_)) return everything;
  return is_known_to_hold(file_, copied_, end) ? nothing : new_entries;
}

void LogCopies::install(LogDraft& draft) {
  draft.install();
  const Path spare = sim::spare_log_in(file_.parent_path());
  const auto is_outdated = [&] {
    try {
      const sim::LogPlace end = sim::end_of_log(spare);
      return end.entries > 0 && !is_known_to_hold(file_, {}, end);
    } catch (const ReadFailure&) {  // The next settle() weighs that.
      return false;
    }
  };
  if (!disk_watch_.during("read", spare, is_outdated)) return;
  disk_->remove(spare);
  disk_->sync_folder(spare.parent_path());
}

void LogCopies::shorten(const ChangeFile* log) {
  const sim::LogPlace end = place_of(communicator_, 0, log != nullptr ? log->end() : sim::LogPlace());
  if (communicator_.machines().count() == 1) return;
  // The script has left its own, and others may share its folder.
  const std::optional<Bytes> edit = log != nullptr ? read_parting_edit(folder_, end.last_step) : std::nullopt;
  std::optional<LogDraft> draft;
  if (keeps_ && log == nullptr) draft.emplace(*disk_, file_);
  pass_on(log != nullptr ? std::optional(log->read()) : std::nullopt, 0, end.bytes,
          [&](std::uint64_t, ByteView bytes) {
            if (draft) draft->write(bytes);
          });
  if (draft) {
    remove_parting_edit(*disk_, folder_, end.last_step);
    install(*draft);
  }
  communicator_.barrier(Channel::main);
  if (edit) add_parting_edit(*disk_, folder_, end.last_step, *edit);
  copied_ = end;
}

sim::LogPlace LogCopies::update(const ChangeFile* log, bool checks_all) {
  const sim::LogPlace end = place_of(communicator_, 0, log != nullptr ? log->end() : sim::LogPlace());
  fetched_.reset();
  if (communicator_.machines().count() == 1) return end;
  if (end.goal.is_release() && !copied_.goal.is_release()) note_lost_parting_edit(log, end);
  const bool have_copied_alike = copied_.bytes > 0;
  const Lack lack = disk_watch_.during("read", file_, [&] { return own_lack(end, checks_all); });
  const sim::LogPlace from = first_lacked(lack, end, have_copied_alike);
  std::optional<LogDraft> draft;
  if (lack == everything) draft.emplace(*disk_, file_);
  const std::unique_ptr<File> copy = lack == new_entries ? seal_.reopen(file_) : nullptr;
  const auto take = [&](std::uint64_t at, ByteView bytes) {
    if (draft) draft->write(bytes);
    if (lack != new_entries || at + bytes.size() <= copied_.bytes) return;
    const std::uint64_t first = std::max(at, copied_.bytes);
    copy->write(first, bytes.subspan(first - at));
  };
  pass_on(log != nullptr ? std::optional(log->read(from)) : std::nullopt, from.bytes, end.bytes, take);
  if (draft) install(*draft);
  if (copy) copy->sync();
  if (lack != nothing) seal_.set({end});
  copied_ = end;
  return end;
}

sim::LogPlace LogCopies::first_lacked(Lack lack, const sim::LogPlace& end, bool have_copied_alike) {
  const std::uint64_t worst = highest(lack);
  if (worst != new_entries) return worst == nothing ? end : sim::LogPlace();
  if (have_copied_alike) return copied_;
  const std::uint64_t least = ~highest(lack == new_entries ? ~copied_.bytes : 0);
  const bool is_last = lack == new_entries && copied_.bytes == least;
  return place_of(communicator_, static_cast<Rank>(highest(is_last ? communicator_.rank() : 0)), copied_);
}

}  // namespace spikemux::launch
