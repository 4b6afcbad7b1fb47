#include "launch/folder/guards/intake.hpp"

#include <fmt/format.h>

#include <utility>

#include "base/reading.hpp"
#include "launch/folder/checks/finish.hpp"
#include "launch/folder/checks/parting.hpp"
#include "launch/folder/files/change_file.hpp"
#include "launch/folder/files/checked_json.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/parting_edit.hpp"
#include "launch/folder/files/spares.hpp"
#include "launch/folder/guards/guarded_disk.hpp"
#include "launch/folder/guards/links.hpp"
#include "launch/status/console.hpp"
#include "launch/status/report_file.hpp"
#include "launch/system/files.hpp"
#include "spikemux/record.hpp"
#include "spikemux/stored_checkpoint.hpp"
#include "spikemux/take_in.hpp"

namespace spikemux::launch {
namespace {

/// A lack of permission is none, since another try would end alike.
bool is_disk_error(const Error& error) {
  const auto* failure = dynamic_cast<const ReadFailure*>(&error);
  return failure != nullptr ? !failure->is_denied() : dynamic_cast<const DiskError*>(&error) != nullptr;
}

struct Subfolder {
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

void add_subfolders(const Path& root, std::optional<std::uint64_t> run, const Path& parent,
                    std::vector<Subfolder>& found) {
  for (const auto& [path, type] : entries_of(parent)) try {
      if (type == std::filesystem::file_type::regular || is_own_folder(path.filename().native()) ||
          !is_a_folder(path) || Inode(path).is(Inode(root)))
        continue;
      std::optional<Manifest> manifest;
      if (may_be_manifest(manifest_file(path))) manifest = readable_manifest(path);
      if (!manifest && may_be_manifest(spare_manifest_file(path))) manifest = spare_manifest(path);
      if (manifest && run && manifest->run != run) continue;
      if (manifest || has_stored_files(path)) found.push_back({path, std::move(manifest)});
      if (parent == root) add_subfolders(root, run, path, found);
    } catch (const ReadFailure& failure) {
      if (!failure.is_denied()) throw;  // or else it is someone else's, such as lost+found
    } catch (const LaterFormat&) {      // and so another run's
    }
}

/// Those that are not known to hold another run, or to lie inside one that does.
std::vector<Subfolder> subfolders_of(const Path& folder) {
  std::vector<Subfolder> found;
  if (const std::uint64_t run = readable_manifest(folder).value_or(Manifest()).run; run != 0)
    add_subfolders(folder, run, folder, found);
  return found;
}

/// Changes whenever a file is added or copied anew.
Digest digest_of_tree(const Path& path, int levels) {
  const std::optional<struct stat> status = unless_denied([&] { return examine(path); });
  if (!status) return 0;
  Digest digest = mix(mix(status->st_ino + mix(status->st_size)) + status->st_mtime);
  if (levels == 0 || !S_ISDIR(status->st_mode)) return digest;
  for (const std::string& name : unless_denied([&] { return names_in(path); }))
    digest = checksum(text_bytes(name), digest + digest_of_tree(path / name, levels - 1));
  return digest;
}

/// An empty file that says that the subfolder, as it is now, has been taken in. Without it the work is only
/// repeated.
Path note_of(const Path& folder, const Subfolder& subfolder) {
  Digest digest = 0;
  for (const char* name : {"run.json", "checkpoints", "record"})
    digest = mix(digest + digest_of_tree(subfolder.path / name, 3));
  return folder / "checkpoints" / fmt::format("subfolder-{}.taken", hex(digest));
}

/// The last step that is saved or recorded, and the last saved one.
std::pair<Step, Step> steps_in(const Path& folder) {
  const StoredSteps steps = stored_steps(*make_system_disk(), folder);
  return {std::max(steps.saved, steps.recorded), steps.saved};
}

/// Steps come first: a copy that was resumed by itself may have later options, though it has not come as far.
auto progress_in(const Path& folder, const Manifest& manifest) {
  return std::pair(steps_in(folder), manifest.revision);
}

/// Before the files, whose steps may lie beyond the earlier duration.
void take_options(const Path& folder, const Subfolder& subfolder, Disk& disk) {
  const Manifest& theirs = subfolder.manifest.value();
  Manifest own = read_manifest(folder).value();
  // A script lengthens its run without a new revision.
  const auto age = [](const Manifest& each) {
    return std::pair(each.revision, each.has_changes() ? settings_from(each.options).duration_ms : 0);
  };
  // The revisions of a backup that was tried say nothing of the run that has gone on since.
  const auto is_outlived_backup = [&] {
    return !own.has_changes() && common_part(own.options) != common_part(theirs.options) &&
           progress_in_last_epoch(disk, folder).is_copy &&
           newest_epoch(disk, subfolder.path) > newest_epoch(disk, folder);
  };
  if (age(theirs) <= age(own) && !is_outlived_backup()) return;
  own.revision = std::max(own.revision, theirs.revision);
  own.options = changed(own.options, common_part(theirs.options));
  write_manifest(folder, own, disk);
  if (has_spare_manifest(folder)) write_spare_manifest(folder, own, disk);
}

void refuse_other_history(const Path& folder, const Subfolder& subfolder) {
  const Manifest own = read_manifest(folder).value();
  if (!own.has_changes()) return;
  common_end(std::array{Course::of(folder, own, steps_in(folder).first),
                        Course::of(subfolder.path, subfolder.manifest, steps_in(subfolder.path).first)});
}

bool holds_saved_state(const Path& folder) try {
  open_checkpoint(*make_system_disk(), folder);
  return true;
} catch (const Error&) {
  return false;
}

bool holds_intact(const Path& folder, Needed needed) try {
  const auto disk = make_system_disk();
  verify_checkpoint(*disk, folder);
  return needed == Needed::state ||
         find_damage_in_record(folder, stored_steps(*disk, folder).recorded).empty();
} catch (const Error&) {
  return false;
}

/// Until then, the subfolder can make up for what the run has lost since it was taken in.
bool has_left_behind(const Path& folder, const Subfolder& subfolder) {
  return steps_in(folder).second > steps_in(subfolder.path).second && holds_saved_state(folder);
}

/// Of one history, the longer log begins with the shorter. A parting edit is taken only once, since the user
/// may remove it.
void take_log(const Path& folder, const Path& subfolder, bool was_taken_in, Disk& disk) {
  if (!read_manifest(folder).value().has_changes()) return;
  const sim::FoundLog own(model_folder(folder)), theirs(model_folder(subfolder));
  for (const sim::FoundLog* each : {&own, &theirs})
    each->require_no_more_than(std::max(own.end.bytes, theirs.end.bytes));
  const bool is_longer = theirs.end.bytes > own.end.bytes;
  if (was_taken_in && !is_longer) return;
  if (const std::optional<Bytes> edit = read_parting_edit(subfolder, theirs.end.last_step))
    add_parting_edit(disk, folder, theirs.end.last_step, *edit);
  if (!is_longer) return;
  for (const Path& file : own.files) copy_log(disk, {theirs.files, theirs.end}, file);
}

void take_report(const Path& folder, const Path& subfolder, Disk& disk) try {
  if (read_ending(subfolder))
    replace_file(report_file(folder), read_file(report_file(subfolder)).value_or(""), disk);
} catch (const ReadFailure& failure) {  // A resume writes a new one.
  say(fmt::format("{}; going on without that", failure.what()));
}

std::string cannot_take_in(const Path& folder, const Path& subfolder, std::string_view why) {
  return fmt::format("{} cannot be taken in: {}; mend that, or move it out of {}", subfolder.string(), why,
                     folder.string());
}

/// A subfolder that has given all but the files that could not be read.
struct Unread {
  Path subfolder;
  std::string errors;
};

/// Whether other files have made up for those.
bool can_do_without(const Path& folder, const Unread& unread) try {
  const auto disk = make_system_disk();
  const bool has_state =
      has_left_behind(folder, {unread.subfolder, {}}) ||
      (steps_in(folder) >= steps_in(unread.subfolder) && holds_states_of(*disk, folder, unread.subfolder));
  return has_state && find_damage_in_record(folder, stored_steps(*disk, unread.subfolder).recorded).empty();
} catch (const BrokenFile&) {
  return false;
}

void take_in_one(const Path& folder, const Subfolder& subfolder, Disk& disk, Intake intake,
                 std::vector<Unread>& unread) try {
  const Path note = note_of(folder, subfolder);
  const bool is_noted = is_there(note);
  if (is_noted && has_left_behind(folder, subfolder)) return;
  refuse_other_history(folder, subfolder);
  const bool was_ahead = subfolder.manifest && progress_in(subfolder.path, *subfolder.manifest) >
                                                   progress_in(folder, read_manifest(folder).value());
  if (was_ahead && !intake.keeps_options) take_options(folder, subfolder, disk);
  if (subfolder.manifest)
    take_log(folder, subfolder.path, is_noted, disk);  // before the steps that rest on it
  TakenIn taken;
  try {
    taken = take_in(disk, folder, subfolder.path, subfolder.manifest ? Kinship::same_run : Kinship::unknown);
  } catch (const BrokenFile& error) {
    if (!subfolder.manifest) throw;  // Its log has not been taken.
    return unread.push_back({subfolder.path, error.what()});
  }
  for (const std::string& damage : taken.damage) say(damage);
  if (taken.files > 0) {
    say(fmt::format("took in {} file{} of {}", taken.files, taken.files > 1 ? "s" : "",
                    subfolder.path.string()));
  }
  if (!subfolder.manifest && !model_of_files(disk, folder)) {
    say(fmt::format("{} is ignored, since it has no intact run.json; if it is of this run, merge it into {}",
                    subfolder.path.string(), folder.string()));
  }
  if (!subfolder.manifest && taken.files == 0) return;
  if (!subfolder.manifest)
    take_log(folder, subfolder.path, is_noted, disk);  // Only its files have shown it to be kin.
  if (was_ahead && steps_in(folder) == steps_in(subfolder.path)) take_report(folder, subfolder.path, disk);
  disk.make_folder(note.parent_path());
  if (!is_noted) disk.create(note);
} catch (const Error& error) {
  const std::string text = cannot_take_in(folder, subfolder.path, error.what());
  if (is_disk_error(error)) throw DiskError(text);
  if (subfolder.manifest) throw InputError(text);
  say(fmt::format("{} is ignored: {}", subfolder.path.string(), error.what()));
}

std::optional<Path> later_subfolder(const Path& folder, const std::vector<Subfolder>& subfolders) {
  if (subfolders.empty()) return {};
  std::optional<Path> later;
  auto furthest = progress_in(folder, readable_manifest(folder).value_or(Manifest()));
  for (const auto& [path, manifest] : subfolders) {
    try {
      if (!manifest) continue;
      const auto progress = progress_in(path, *manifest);
      if (progress <= furthest) continue;
      later = path;
      furthest = progress;
    } catch (const Error& error) {  // The next one may tell more.
      if (is_disk_error(error)) throw;
      say(error.what());
    }
  }
  return later;
}

std::vector<Path> those_with_a_manifest(const std::vector<Subfolder>& subfolders) {
  std::vector<Path> paths;
  for (const auto& [path, manifest] : subfolders) {
    if (manifest) paths.push_back(path);
  }
  return paths;
}

}  // namespace

std::vector<Path> copied_folders_in(const Path& folder) {
  return those_with_a_manifest(subfolders_of(folder));
}

std::vector<Path> folders_of_runs_in(const Path& folder) {
  std::vector<Subfolder> found;
  add_subfolders(folder, {}, folder, found);
  return those_with_a_manifest(found);
}

std::vector<Path> folders_with_steps_in(const Path& folder, const Path& origin) {
  std::vector<Subfolder> found;
  add_subfolders(folder, {}, folder, found);
  const auto is_origin = [&](const Path& path) { return is_there(origin) && Inode(path).is(Inode(origin)); };
  std::vector<Path> paths;
  for (const auto& [path, manifest] : found) {
    if (is_origin(path) || is_origin(path.parent_path()) || (manifest && manifest->reference)) continue;
    if (unless_denied([&each = path] { return steps_in(each).first; }) > 0) paths.push_back(path);
  }
  std::ranges::sort(paths);
  return paths;
}

bool may_have_gathered(const Path& folder, std::uint64_t run) {
  std::vector<Subfolder> found;
  add_subfolders(folder, run, folder, found);
  return !found.empty();
}

void take_in_subfolders(const Path& folder, Disk& disk, Intake intake) {
  std::vector<Unread> unread;
  for (const Subfolder& each : subfolders_of(folder)) take_in_one(folder, each, disk, intake, unread);
  for (const Unread& each : unread) {
    if (!intake.accepts_lost_steps && !can_do_without(folder, each))
      throw DiskError(cannot_take_in(folder, each.subfolder, each.errors));
    say(each.errors + "; going on without that");
  }
}

bool has_new_subfolder(const Path& folder) {
  return std::ranges::any_of(subfolders_of(folder), [&](const Subfolder& each) {
    return each.manifest && !is_there(note_of(folder, each));
  });
}

Step step_of_later_subfolder(const Path& folder) {
  const std::optional<Path> later = later_subfolder(folder, subfolders_of(folder));
  return later ? steps_in(*later).first : 0;
}

Epoch newest_epoch_of_subfolders(const Path& folder) {
  Epoch newest = 0;
  for (const Subfolder& each : subfolders_of(folder)) try {
      newest = std::max(newest, newest_epoch(*make_system_disk(), each.path));
    } catch (const Error& error) {  // The intake tells of it.
      if (is_disk_error(error)) throw;
    }
  return newest;
}

void take_in_for_reading(const Path& folder, Needed needed, const FolderLock::Patience& patience) {
  const std::vector<Subfolder> subfolders = subfolders_of(folder);
  if (subfolders.empty()) return;
  const bool is_behind = later_subfolder(folder, subfolders).has_value();
  if (!is_behind && holds_intact(folder, needed)) return;
  try {
    refuse_links(folder);  // before the lock's file is made
    FolderLock::if_unused(folder, patience,
                          [&] { take_in_subfolders(folder, *make_guarded_disk(folder, [] {})); });
  } catch (const Error& error) {
    const std::string text =
        fmt::format("{} needs the files of the folders inside it, but: {}", folder.string(), error.what());
    if (is_behind && is_disk_error(error)) throw DiskError(text);
    if (is_behind) throw InputError(text);
    say(text);  // Other machines may have them.
  }
  if (const std::optional<Path> later = later_subfolder(folder, subfolders);
      later && steps_in(*later) > steps_in(folder)) {
    throw InputError(
        fmt::format("the run has gone on in {0}, and {1} was resumed without it; resume {1} to go on from "
                    "there, or move {0} out of it",
                    later->string(), folder.string()));
  }
}

std::optional<Path> mention_later_subfolder(const Path& folder) try {
  std::optional<Path> later = later_subfolder(folder, subfolders_of(folder));
  if (later) say(fmt::format("the run has gone on in {}, which resume will take in", later->string()));
  return later;
} catch (const ReadFailure& failure) {  // The reader may lack the right to list the folder.
  if (!failure.is_denied()) throw;
  return {};
}

}  // namespace spikemux::launch
