#include "launch/folder/guards/intake.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/reading.hpp"
#include "launch/conversion/judgement.hpp"
#include "launch/folder/checks/parting.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/parting_edit.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/folder/guards/folder_lock.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/folder/guards/links.hpp"
#include "launch/serving/answer_file.hpp"
#include "launch/status/console.hpp"
#include "launch/status/report_file.hpp"
#include "launch/system/files.hpp"
#include "spikemux/record.hpp"
#include "spikemux/take_in.hpp"

namespace spikemux::launch {
namespace {

struct OtherFolder {
  Path path;
  std::optional<Manifest> manifest;  ///< Of the same run. Without one, only the files' digests can tell.
};

/// A user's file of that name may have any size. A run's ends with its checksum, or is of the first format.
bool may_be_manifest(const Path& file) {
  constexpr std::uint64_t end_bytes = 100;
  std::optional<FileReader> reader = FileReader::open(file);
  if (!reader) return false;
  if (reader->size() <= 1 << 20) return true;
  reader->seek(reader->size() - end_bytes);
  return reader->text(end_bytes).find("\n  \"checksum\": \"") != std::string::npos;
}

std::optional<Manifest> any_manifest_in(const Path& folder) {
  std::optional<Manifest> manifest;
  if (may_be_manifest(manifest_file(folder))) manifest = readable_manifest(folder);
  if (!manifest && may_be_manifest(spare_manifest_file(folder))) manifest = spare_manifest(folder);
  return manifest;
}

/// The last step that is saved or recorded, and the last saved one.
std::pair<Step, Step> steps_of(const StoredSteps& steps) {
  return {std::max(steps.saved, steps.recorded), steps.saved};
}

std::pair<Step, Step> steps_in(const Path& folder) {
  return steps_of(stored_steps(*make_system_disk(), folder));
}

/// As far as the other's files can be read. take_in() tells of those that cannot.
bool is_ahead(const OtherFolder& other, const Path& folder) {
  if (!other.manifest) return false;
  return std::pair(steps_of(readable_steps(*make_system_disk(), other.path)), other.manifest->revision) >
         std::pair(steps_in(folder), read_manifest(folder).value().revision);
}

/// Before the files, whose steps may lie beyond the earlier duration.
void take_options(const Path& folder, const OtherFolder& other, Disk& disk) {
  const Manifest& theirs = other.manifest.value();
  Manifest own = read_manifest(folder).value();
  // A script lengthens its run without a new revision.
  const auto age = [](const Manifest& each) {
    return std::pair(each.revision, each.has_changes() ? settings_from(each.options).duration_ms : 0);
  };
  if (age(theirs) <= age(own)) return;
  own.revision = std::max(own.revision, theirs.revision);
  own.options = changed(own.options, common_part(theirs.options));
  write_manifest(folder, own, disk);
  if (has_spare_manifest(folder)) write_spare_manifest(folder, own, disk);
}

/// The origins by which the other's start has judged the run may be gone by now.
void take_verdict(const Path& folder, const Manifest& theirs, Disk& disk) {
  Manifest own = read_manifest(folder).value();
  const std::string before = own.earlier_results;
  conversion::add_reasons_of(theirs, own);
  if (own.earlier_results == before) return;
  write_manifest(folder, own, disk);
  if (has_spare_manifest(folder)) write_spare_manifest(folder, own, disk);
}

/// Which of two folders has missed a job of the run's script.
enum class Outdated { neither, own, other };

Outdated refuse_other_history(const Path& folder, const OtherFolder& other) {
  const Manifest manifest = read_manifest(folder).value();
  if (!manifest.has_changes()) return Outdated::neither;
  const Course own = Course::of(folder, manifest, steps_in(folder).first),
               theirs = Course::of(other.path, other.manifest, steps_in(other.path).first);
  common_end(std::array{own, theirs});
  const bool is_behind = own.is_outdated_by(theirs);
  if (!is_behind && !theirs.is_outdated_by(own)) return Outdated::neither;
  const sim::FoundLog older(model_folder(is_behind ? folder : other.path));
  if (is_known_to_hold(sim::best_log_in(model_folder(is_behind ? other.path : folder)), {},
                       after_last_simulate(older)))
    return is_behind ? Outdated::own : Outdated::other;
  throw InputError(
      fmt::format("the run has gone on in two ways, which cannot be joined: its script made other changes in "
                  "{} than in {}",
                  other.path.string(), folder.string()));
}

/// Of one history, the longer log begins with the shorter.
void take_log(const Path& folder, const Path& other, bool is_outdated, Disk& disk) {
  const sim::FoundLog own(model_folder(folder)), theirs(model_folder(other));
  for (const sim::FoundLog* each : {&own, &theirs})
    each->require_no_more_than(std::max(own.end.bytes, theirs.end.bytes));
  if (const std::optional<Bytes> edit = read_parting_edit(other, theirs.end.last_step))
    add_parting_edit(disk, folder, theirs.end.last_step, *edit);
  if (!is_outdated && theirs.end.bytes <= own.end.bytes) return;
  for (const Path& file : own.files) copy_log(disk, {theirs.files, theirs.end}, file);
}

void take_scripts_files(const Path& folder, const Path& other, Outdated outdated, Disk& disk) {
  if (!read_manifest(folder).value().has_changes() || outdated == Outdated::other) return;
  take_log(folder, other, outdated == Outdated::own, disk);
  if (const FoundAnswers theirs(other); theirs.last.step > FoundAnswers(folder).last.step)
    copy_log(disk, {theirs.log.files, theirs.events_end}, folder / copied_answers_name);
}

void take_report(const Path& folder, const Path& other, Disk& disk) {
  if (read_ending(other)) replace_file(report_file(folder), read_file(report_file(other)).value_or(""), disk);
}

/// Adds to `unread` the errors of the files that it has had to leave out.
void take_in_one(const Path& folder, const OtherFolder& other, Disk& disk, std::vector<std::string>& unread) {
  try {
    mend_model_from(folder, read_manifest(folder).value().files, other.path, disk);
  } catch (const ReadFailure& failure) {
    unread.emplace_back(failure.what());
  }
  const Outdated outdated = refuse_other_history(folder, other);
  const bool was_ahead = is_ahead(other, folder);
  if (other.manifest) take_verdict(folder, *other.manifest, disk);
  if (was_ahead) take_options(folder, other, disk);
  if (other.manifest)
    take_scripts_files(folder, other.path, outdated, disk);  // before the steps that rest on them
  TakenIn taken;
  try {
    taken = take_in(disk, folder, other.path, other.manifest ? Kinship::same_run : Kinship::unknown);
  } catch (const UnreadFiles& error) {
    if (!other.manifest) throw;  // Its log has not been taken.
    return unread.push_back(error.what());
  }
  for (const std::string& damage : taken.damage) say(damage);
  say(fmt::format("took in {} file{} of {}", taken.files, taken.files != 1 ? "s" : "", other.path.string()));
  if (!other.manifest && taken.files > 0)
    take_scripts_files(folder, other.path, outdated, disk);  // Only its files have shown it to be kin.
  if (!was_ahead || steps_in(folder) != steps_in(other.path)) return;
  try {
    take_report(folder, other.path, disk);
  } catch (const ReadFailure& failure) {
    unread.emplace_back(failure.what());
  }
}

/// Nothing for a machine that never took part, such as a spare that was not needed.
std::optional<OtherFolder> checked_other(const Path& folder, std::uint64_t run, const Path& other) {
  const auto refuse = [&](const char* why) { throw InputError(fmt::format("{} {}", other.string(), why)); };
  if (!is_a_folder(other)) refuse("is no folder");
  if (Inode(other).is(Inode(folder))) refuse("cannot be gathered into itself");
  std::optional<Manifest> manifest = any_manifest_in(other);
  if (manifest && manifest->run == 0 && !has_stored_files(other)) return {};
  if (is_in_use(other)) refuse("is in use; stop its run before you gather from it");
  if (manifest && manifest->run != run) refuse("holds another run");
  if (!manifest && !has_stored_files(other)) {
    if (is_a_folder(other / "status")) return {};  // The run has ended before this spare had the model.
    refuse("holds no run");
  }
  if (!manifest && !model_of_files(*make_system_disk(), folder))
    refuse("has no intact run.json, so only a folder with saved steps can tell whether it is of this run");
  return OtherFolder{other, std::move(manifest)};
}

void add_folders_with_steps(const Path& parent, const Path& origin, int levels, std::vector<Path>& found) {
  for (const auto& [path, type] : entries_of(parent)) try {
      if (type == std::filesystem::file_type::regular || is_own_folder(path.filename().native()) ||
          !is_a_folder(path) || (is_there(origin) && Inode(path).is(Inode(origin))))
        continue;
      const std::optional<Manifest> manifest = any_manifest_in(path);
      if ((manifest ? !manifest->reference : has_stored_files(path)) && steps_in(path).first > 0)
        found.push_back(path);
      if (levels > 1) add_folders_with_steps(path, origin, levels - 1, found);
    } catch (const ReadFailure& failure) {
      if (!failure.is_denied()) throw;  // or else it is someone else's, such as lost+found
    } catch (const LaterFormat&) {      // and so another run's
    }
}

}  // namespace

void gather_folders(const Path& folder, std::span<const Path> others, bool accepts_lost_steps) {
  const std::uint64_t run = readable_manifest(folder).value_or(Manifest()).run;
  if (run == 0) {
    throw InputError(fmt::format("{} holds no run that has begun, so gather into one of the other folders{}",
                                 folder.string(), how_to_mend(folder)));
  }
  std::vector<OtherFolder> checked;
  for (const Path& other : others) {
    if (std::optional<OtherFolder> each = checked_other(folder, run, other))
      checked.push_back(std::move(*each));
    else
      say(other.string() + " has not taken part in any run, so it has nothing to gather");
  }
  refuse_links(folder);  // before the lock's file is made
  bool is_locked = true;
  FolderLock::if_unused(folder, {}, [&] {
    is_locked = false;
    const auto disk = make_guarded_disk(folder, [] {});
    std::vector<std::string> unread;
    for (const OtherFolder& each : checked) take_in_one(folder, each, *disk, unread);
    // The user removes the other folders next, and an unread file may be the only one of its kind.
    for (const std::string& errors : unread) {
      if (!accepts_lost_steps)
        throw DiskError(errors + "; gather again, and if the error lasts, add --accept-lost-steps");
      say(errors + "; going on without that");
    }
  });
  if (is_locked) throw InputError(folder.string() + " is in use; stop its run before you gather into it");
}

std::vector<Path> folders_with_steps_in(const Path& folder, const Path& origin) {
  std::vector<Path> found;
  add_folders_with_steps(folder, origin, 2, found);
  std::ranges::sort(found);
  return found;
}

}  // namespace spikemux::launch
