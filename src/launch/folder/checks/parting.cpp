#include "launch/folder/checks/parting.hpp"

#include <fmt/format.h>
#include <fmt/ranges.h>

#include <algorithm>
#include <functional>

#include "launch/folder/files/model_copy.hpp"
#include "simulator/changes/change_log.hpp"
#include "spikemux/record.hpp"

namespace spikemux::launch {
namespace {

/// Whether all that `course` has saved is part of `leader`'s history too.
bool fits(const Course& course, const Course& leader) {
  if (course.end() == leader.end()) return true;
  if (course.is_bound()) return false;
  // An earlier release has stored no end, so there a lost log may hide that both have gone on together.
  const bool may_have_followed = !leader.stored && course.logged < leader.end();
  return course.reached <= leader.end().step || may_have_followed;
}

std::string describe_side(std::span<const Course> courses, const Course& leader, bool fitting) {
  std::vector<std::string> folders;
  const Course* furthest = nullptr;
  for (const Course& course : courses) {
    if (course.reached == 0 || fits(course, leader) != fitting) continue;
    folders.push_back(course.folder);
    if (furthest == nullptr || course.reached > furthest->reached) furthest = &course;
  }
  const Course& told = furthest != nullptr ? *furthest : leader;
  return fmt::format("in {} it follows the script up to step {}, and is saved up to step {}",
                     fmt::join(folders, ", "), told.end().step, told.reached);
}

}  // namespace

Course Course::of(const Path& folder, const std::optional<Manifest>& manifest, Step reached,
                  bool others_have_copies) {
  const Path copy = model_folder(folder);
  const sim::FoundLog found(copy);
  const sim::LogPlace& end = found.end;
  std::string failure;
  try {
    found.require_no_more_than(end.bytes);
  } catch (const DiskError& error) {  // The ranks judge whether those can stand in.
    if (!others_have_copies) throw;
    failure = error.what();
  }
  const bool is_released = end.goal.is_release();
  return {folder,      copy / sim::change_log_name,
          reached,     {end.entries - (is_released ? 1 : 0), end.last_step},
          is_released, manifest ? manifest->script_end : std::nullopt,
          failure,     is_there(copy) ? stored_steps(*make_system_disk(), folder).epoch : 0};
}

void Course::put(ByteWriter& writer) const {
  writer.array(folder);
  writer.array(log);
  writer.put(reached);
  for (const ScriptEnd& each : {logged, stored.value_or(ScriptEnd())}) {
    writer.varint(each.entries);
    writer.put(each.step);
  }
  writer.varint(is_released ? 1 : 0);
  writer.varint(stored ? 1 : 0);
  writer.array(failure);
  writer.put(epoch);
}

Course Course::get(ByteReader& reader) {
  Course course{reader.text(), reader.text(), reader.get<Step>(), {reader.varint(), reader.get<Step>()}};
  const ScriptEnd stored{reader.varint(), reader.get<Step>()};
  course.is_released = reader.varint() != 0;
  if (reader.varint() != 0) course.stored = stored;
  course.failure = reader.text();
  course.epoch = reader.get<Epoch>();
  return course;
}

std::optional<ScriptEnd> common_end(std::span<const Course> all) {
  std::vector<Course> courses;
  std::ranges::copy_if(all, std::back_inserter(courses), [&](const Course& each) {
    return std::ranges::none_of(all, std::bind_front(&Course::is_outdated_by, &each));
  });
  const Course& leader = *std::ranges::max_element(courses, {}, [](const Course& each) {
    return std::tuple(each.is_bound(), each.is_bound() ? each.end() : each.logged, each.stored.has_value());
  });
  const auto unread = std::ranges::find_if(courses, [](const Course& each) { return !each.failure.empty(); });
  const auto refuse = [&](const std::string& why) {
    if (unread != courses.end()) throw DiskError(unread->failure);
    throw InputError(why);
  };
  if (!std::ranges::all_of(courses, [&](const Course& each) { return fits(each, leader); })) {
    refuse(
        fmt::format("the run has gone on in two ways, which cannot be joined: {}; but {}. Choose one, and "
                    "leave the other's "
                    "machines out of the list, or move their whole run folders away",
                    describe_side(courses, leader, true), describe_side(courses, leader, false)));
  }
  const ScriptEnd end = leader.is_bound() ? leader.end() : leader.logged;
  for (const Course& course : courses) {
    if (course.is_released ? course.logged == end : course.logged <= end) continue;
    refuse(
        fmt::format("{} differs from the log with which the run has gone on, and nothing that is saved in {} "
                    "rests on the "
                    "difference; remove that file and its spare in that folder only",
                    course.log, course.folder));
  }
  if (unread != courses.end() && !leader.is_bound()) return {};
  const auto is_beyond = [&](const Course& each) { return each.reached > end.step; };
  return leader.is_bound() || std::ranges::none_of(courses, is_beyond) ? std::optional(end) : std::nullopt;
}

}  // namespace spikemux::launch
