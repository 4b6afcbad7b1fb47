#include "launch/folder/files/change_file.hpp"

#include <fmt/format.h>

#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/system/files.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {

Step require_change_log(const Path& folder, const Manifest& manifest) {
  const StoredSteps stored = stored_steps(*make_system_disk(), folder);
  const Step reached = std::max(stored.saved, stored.recorded);
  require_changes_until(reached, folder, manifest);
  return reached;
}

void require_changes_until(Step step, const Path& folder, const Manifest& manifest) {
  const sim::FoundLog found(model_folder(folder));
  found.require_no_more_than(found.end.bytes);
  require_changes_until(step, folder, manifest, found.end, false);
}

void require_changes_until(Step step, const Path& folder, const Manifest& manifest, const sim::LogPlace& end,
                           bool is_served) {
  if (step == 0 || (end.model == manifest.model && (end.goal.passed >= step || manifest.reference))) return;
  const std::string loss = fmt::format(
      "{} and its spare are missing, damaged or old, so the changes before step {} are not "
      "known; put one back, or run the script again",
      (model_folder(folder) / sim::change_log_name).string(), step);
  if (is_served) throw Fault(loss);
  throw InputError(loss);
}

std::optional<Digest> digest_of_changes_in(const Path& folder, Step step) {
  return sim::digest_of_changes(sim::best_log_in(model_folder(folder)), step);
}

sim::LogPlace after_simulate_to(Step step, const sim::FoundLog& log, const sim::LogPlace& known,
                                const std::function<void()>& on_loss) {
  if (log.end.entries == 0) return log.end;
  sim::KnownLog rest(log.files, log.end, known.last_step < step ? known : sim::LogPlace(), on_loss);
  while (rest.place().last_step < step && rest.next()) continue;
  return rest.place();
}

sim::LogPlace after_last_simulate(const sim::FoundLog& log) {
  return after_simulate_to(log.end.last_step, log);
}

void lengthen(Manifest& manifest, Step last_step, double step_ms) {
  if (std::llround(settings_from(manifest.options).duration_ms.value_or(0) / step_ms) >= last_step) return;
  manifest.options = changed(manifest.options, normalised({{"duration", number_text(last_step * step_ms)}}));
}

void store_duration(const Path& folder, const Manifest& manifest, Disk& disk) {
  const std::optional<Manifest> stored = readable_manifest(folder);
  if (stored && settings_from(stored->options).duration_ms >= settings_from(manifest.options).duration_ms)
    return;
  write_manifest(folder, manifest, disk);
  write_spare_manifest(folder, manifest, disk);
}

LogDraft::LogDraft(Disk& disk, Path file)
    : disk_(disk), file_(std::move(file)), draft_(draft_name(file_)), opened_(disk.create(draft_)) {}

LogDraft::~LogDraft() {
  if (opened_) unlink(draft_.c_str());
}

void LogDraft::write(ByteView bytes) {
  opened_->write(size_, bytes);
  size_ += bytes.size();
}

std::unique_ptr<File> LogDraft::install() {
  opened_->sync();
  disk_.rename(draft_, file_);
  disk_.sync_folder(file_.parent_path());
  return std::move(opened_);
}

std::unique_ptr<File> copy_log(Disk& disk, sim::KnownLog log, const Path& file) {
  LogDraft draft(disk, file);
  for (Bytes bytes = log.next_bytes(); !bytes.empty(); bytes = log.next_bytes()) draft.write(bytes);
  return draft.install();
}

void remove_log_drafts(Disk& disk, const Path& copy) {
  for (const std::string& name : disk.list(copy)) {
    if (is_draft_of_log(name)) disk.remove(copy / name);
  }
}

ChangeFile::ChangeFile(Disk& disk, const LogSeal& seal, const sim::FoundLog& found, std::vector<Path> paths)
    : disk_(disk),
      seal_(seal),
      paths_(std::move(paths)),
      sources_(found.files),
      files_(paths_.size()),
      end_(found.end) {}

sim::KnownLog ChangeFile::read(const sim::LogPlace& from) const {
  return {sources_, end_, from, [&seal = seal_] { seal.remove(); }};
}

bool ChangeFile::has(const sim::LogPlace& place) const {
  const auto has_it = [&](const Path& file) { return has_place(file, place); };
  return place.bytes <= end_.bytes && std::ranges::any_of(sources_, has_it);
}

void ChangeFile::renew(Room room) {
  const sim::LogPlace sealed = seal_.find(paths_).place;
  const bool is_sealed =
      sealed.entries > 0 && sealed.bytes <= end_.bytes && has_place(sources_.front(), sealed);
  // The worse one first, so that there are two copies before the better one is replaced.
  for (const bool is_best : {false, true}) {
    for (std::size_t nth = 0; nth < paths_.size(); ++nth) {
      if ((paths_[nth] == sources_.front()) != is_best) continue;
      if (room == Room::for_two && !is_sealed) disk_.remove(paths_[nth]);
      is_sealed ? renew_after(sealed, nth) : renew(nth);
    }
  }
  sources_ = paths_;
  secured_ = end_;
}

void ChangeFile::renew(std::size_t nth) { files_[nth] = copy_log(disk_, read(), paths_[nth]); }

void ChangeFile::renew_after(const sim::LogPlace& sealed, std::size_t nth) {
  files_[nth] = seal_.reopen(paths_[nth], end_.bytes);
  sim::KnownLog log = read(sealed);
  for (std::uint64_t at = sealed.bytes; at < end_.bytes; at = log.place().bytes)
    files_[nth]->write(at, log.next_bytes());
  files_[nth]->sync();
}

void ChangeFile::append(const sim::LogEntry& entry) {
  sim::LogPlace after = end_;
  const Bytes bytes = after.add(entry);
  for (const auto& file : files_) file->write(end_.bytes, bytes);
  end_ = after;
}

void ChangeFile::secure(bool checks_all) {
  for (std::size_t nth = 0; nth < paths_.size(); ++nth) {
    if (!is_known_to_hold(paths_[nth], checks_all ? sim::LogPlace() : secured_, end_)) {
      renew(nth);
    } else if (secured_.bytes < end_.bytes) {
      files_[nth]->sync();
    }
  }
  secured_ = end_;
}

bool is_known_to_hold(const Path& log, const sim::LogPlace& from, const sim::LogPlace& to) try {
  sim::LogReader reader(log, from);
  while (reader.place().bytes < to.bytes && reader.next()) continue;
  return reader.place().chain == to.chain;
} catch (const ReadFailure&) {
  return false;
}

}  // namespace spikemux::launch
