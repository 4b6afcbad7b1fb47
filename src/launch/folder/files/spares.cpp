#include "launch/folder/files/spares.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include "base/reading.hpp"
#include "launch/folder/files/model_copy.hpp"
#include "launch/folder/files/own_names.hpp"
#include "launch/folder/files/room.hpp"
#include "launch/status/console.hpp"
#include "launch/system/files.hpp"

namespace spikemux::launch {
namespace {

StoredFile spare_of(StoredFile file) {
  file.name += spare_suffix;
  return file;
}

bool is_intact(const Path& copy, const StoredFile& file) { return find_unusable(copy, {file}).empty(); }

/// A spare of any weight must leave as much room as it takes, and as much again as the run has saved: the
/// next checkpoint and the record's copy come first.
bool has_room_for_spare(const Path& folder, const Path& file, std::optional<std::uint64_t> budget,
                        std::uintmax_t reserved) {
  const std::uintmax_t free = std::min(free_bytes(file), free_bytes(folder, budget));
  const std::uintmax_t bytes = size_of_file(file).value_or(0), room = free - std::min(free, reserved);
  return bytes <= room / 100 ||
         2 * bytes + bytes_in(folder / "checkpoints") + bytes_in(folder / "record") <= room;
}

void refuse_unless_empty(const Path& file) {
  if (!is_name_taken(file) || size_of_file(file) == 0U) return;
  throw InputError(
      fmt::format("{} is in the way: the run now needs that name for a spare; move it", file.string()));
}

void write_spare(Disk& disk, const Path& copy, const StoredFile& file) {
  const auto spare = disk.create(copy / spare_of(file).name);
  if (describe_file(copy, file.name, std::bind_front(&File::write, spare.get())) != file)
    throw DiskError((copy / file.name).string() + " was changed while it was copied");
  spare->sync();
}

void tell_of_lack(const Path& spare, const DiskError& error) {
  say(fmt::format("{}; the run goes on without {}", error.what(), spare.string()));
}

/// A spare is no reason to stop, unless it is needed. So `write` gets a second try, and then the user is
/// told.
void try_to_keep(const Path& spare, const std::function<void()>& write) {
  for (int tries_left = 1;; --tries_left) try {
      return write();
    } catch (const DiskError& error) {
      if (tries_left == 0) return tell_of_lack(spare, error);
    }
}

std::string command_to_copy(const Path& from, const Path& to) {
  return fmt::format("cp --remove-destination {} {}", shell_word(from), shell_word(to));
}

/// The file's spare, or else the same file in a folder that was copied into this one. Its checksum tells.
std::optional<Path> find_intact_copy(const Path& folder, const StoredFile& file, int levels = 2) {
  for (const StoredFile& each : {spare_of(file), file}) {
    if (is_intact(model_folder(folder), each)) return model_folder(folder) / each.name;
  }
  if (levels == 0) return {};
  for (const std::string& name : unless_denied([&] { return names_in(folder); })) {
    if (is_own_folder(name) || !unless_denied([&] { return is_a_folder(folder / name); })) continue;
    if (auto found = find_intact_copy(folder / name, file, levels - 1)) return found;
  }
  return {};
}

}  // namespace

std::optional<Manifest> spare_manifest(const Path& folder) try {
  return manifest_from(read_file(spare_manifest_file(folder)).value_or(""));
} catch (const DiskError&) {
  throw;
} catch (const Error&) {
  return {};
}

bool has_spare_manifest(const Path& folder) { return spare_manifest(folder).has_value(); }

void write_spare_manifest(const Path& folder, const Manifest& manifest, Disk& disk) try {
  const Path spare = spare_manifest_file(folder);
  const std::string text = to_text(manifest);
  if (!is_known_to_hold(spare, text)) replace_file(spare, text, disk);
} catch (const BrokenFile& error) {  // No run could go on otherwise.
  tell_of_lack(spare_manifest_file(folder), error);
}

void refuse_foreign_spares(const Path& folder, const Manifest& manifest) {
  // As when an old run.json was put back: the run has taken these names already.
  if (const auto spare = spare_manifest(folder); spare && spare->run == manifest.run) return;
  refuse_unless_empty(spare_manifest_file(folder));
  if (!can_add_to_model_folder(folder)) return;
  const Path copy = model_folder(folder);
  std::set<std::string> own;
  for (const StoredFile& file : manifest.files) {
    if (is_intact(copy, spare_of(file))) own.insert(spare_of(file).name);
  }
  for (const std::string& name : make_system_disk()->list(copy)) {
    if (name.ends_with(spare_suffix) && belongs_to_model_copy(name) && !own.contains(name))
      refuse_unless_empty(copy / name);
  }
}

// A spare is checked before it is used, so it is written in place, and a crash leaves no draft behind.
void keep_spares_of_model(const Path& folder, const std::vector<StoredFile>& files, EarlierFiles& earlier,
                          std::optional<std::uint64_t> budget, std::uintmax_t reserved) {
  if (!can_add_to_model_folder(folder)) return;
  const auto disk = make_system_disk();
  const Path copy = model_folder(folder);
  for (const StoredFile& file : files) {
    if (is_intact(copy, spare_of(file))) continue;
    const Path spare = copy / spare_of(file).name;
    try_to_keep(spare, [&] {
      disk->remove(spare);
      if (!has_room_for_spare(folder, copy / file.name, budget, reserved)) {
        return say(
            fmt::format("the disk has too little room for {}; the run goes on without that spare, so keep a "
                        "copy of {} elsewhere",
                        spare.string(), (copy / file.name).string()));
      }
      earlier.keep(spare);
      try {
        write_spare(*disk, copy, file);
      } catch (const DiskError&) {  // A quota shows only now.
        disk->remove(spare);
        throw;
      }
    });
  }
  disk->sync_folder(copy);
}

void link_model_with_spares(const Path& folder, const std::vector<StoredFile>& files, const Path& to) try {
  const Path copy = absolute(model_folder(folder));
  std::map<std::string, std::string> targets;
  for (const std::string& name : make_system_disk()->list(copy)) targets[name] = name;
  for (const StoredFile& file : files) {
    // Not is_intact(): a spare that cannot be read just now must not count as lost.
    if (!is_intact(copy, file) && find_damage(copy, {spare_of(file)}).empty())
      targets[file.name] = spare_of(file).name;
  }
  for (const auto& [name, target] : targets) create_symlink(copy / target, to / name);
} catch (const std::filesystem::filesystem_error& error) {
  throw DiskError(error.what());
}

void mend_model_from(const Path& folder, const std::vector<StoredFile>& files, const Path& other,
                     Disk& disk) {
  const Path copy = model_folder(folder);
  const Path theirs = model_folder(other);
  for (const StoredFile& file : files) {
    if (find_unusable(copy, {file}).empty()) continue;
    const StoredFile source = find_damage(theirs, {file}).empty() ? file : spare_of(file);
    if (!find_damage(theirs, {source}).empty()) continue;
    disk.make_folder(copy);
    const Path draft = draft_name(copy / file.name);
    try {
      const auto opened = disk.create(draft);
      if (describe_file(theirs, source.name, std::bind_front(&File::write, opened.get())) != source)
        throw DiskError((theirs / source.name).string() + " was changed while it was copied");
      opened->sync();
      disk.rename(draft, copy / file.name);
    } catch (const DiskError&) {
      disk.remove(draft);
      throw;
    }
    for (const Path& each : {copy, folder}) disk.sync_folder(each);
    say(fmt::format("restored {} from {}", (copy / file.name).string(), other.string()));
  }
}

std::string how_to_mend(const Path& folder) try {
  std::vector<std::string> commands;
  std::optional<Manifest> manifest = readable_manifest(folder);
  if (!manifest) {
    manifest = spare_manifest(folder);
    if (!manifest) return {};
    commands.push_back(command_to_copy(spare_manifest_file(folder), manifest_file(folder)));
  }
  const Path copy = model_folder(folder);
  if (!is_name_taken(copy)) commands.push_back("mkdir " + shell_word(copy));
  for (const StoredFile& file : manifest->files) {
    if (is_intact(copy, file)) continue;
    const std::optional<Path> intact = find_intact_copy(folder, file);
    if (!intact) return {};
    commands.push_back(command_to_copy(*intact, copy / file.name));
  }
  return commands.empty() ? "" : fmt::format("; put it back with: {}", fmt::join(commands, " && "));
} catch (const Error&) {  // which must not hide the damage
  return {};
}

void give_up_reading(const Path& folder, const std::string& failure) {
  const std::string mend = how_to_mend(folder);
  throw DiskError(failure + (mend.empty() ? "" : "; if that lasts," + mend.substr(1)));
}

std::string damage_of_model(const Path& folder, const std::vector<StoredFile>& files) try {
  return find_damage(model_folder(folder), files);
} catch (const ReadFailure& failure) {
  give_up_reading(folder, failure.what());
}

void require_intact(const Path& folder, std::vector<StoredFile> files,
                    std::initializer_list<std::string_view> names) {
  std::erase_if(files, [&](const StoredFile& file) { return std::ranges::count(names, file.name) == 0; });
  const std::string damage = damage_of_model(folder, files);
  if (!damage.empty()) throw InputError(damage + how_to_mend(folder));
}

}  // namespace spikemux::launch
