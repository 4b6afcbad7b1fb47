#include "simulation/histories/lineage.hpp"

namespace spikemux::simulation {

void Lineage::on_stage(const Process& process, Stage stage) {
  if (stage == Stage::started) note_start(process);
  if (stage == Stage::saved) note_report(process, process.saved_step);
  if (stage != Stage::folder_sync) return;
  // A mark tells the step to whoever reads the folder.
  for (const Path& file : process.volume->files_in(checkpoint::record_in(run_folder))) {
    const auto mark = checkpoint::Mark::parse(file.filename().native());
    if (mark && mark->epoch == process.epoch && mark->saved > 0) note_report(process, mark->saved);
  }
}

Lineage::Course& Lineage::course_of(const Process& process) {
  Course& course = courses_.try_emplace(process.epoch, Course{&process.machines()}).first->second;
  if (course.machines != &process.machines())
    timeline_.fail(fmt::format("two sides: both work in epoch {:x}", process.epoch));
  return course;
}

void Lineage::note_start(const Process& process) {
  Course& course = course_of(process);
  if (course.start) return;
  course.start.emplace(process.script());
  course.first_step = process.started_after;
  for (const auto& [epoch, other] : courses_) judge(epoch, process.epoch);
}

void Lineage::note_report(const Process& process, Step step) {
  Course& course = course_of(process);
  if (step <= course.saved || !process.script().knows(step)) return;
  course.saved = step;
  course.history = process.script().history(step);
  reported_ = std::max(reported_, step);
  for (const auto& [epoch, other] : courses_) judge(process.epoch, epoch);
}

void Lineage::judge(Epoch earlier, Epoch later) {
  const Course& one = courses_.at(earlier);
  const Course& next = courses_.at(later);
  if (earlier >= later || earlier < forgiven_before_ || !next.start) return;
  if (next.first_step < one.saved) {
    timeline_.fail(fmt::format("saved: epoch {:x} reports step {}, but {:x} goes on after step {}", earlier,
                               one.saved, later, next.first_step));
  } else if (next.start->history(one.saved) != one.history) {
    timeline_.fail(fmt::format("saved: epoch {:x} reports step {}, but {:x} goes on with other changes",
                               earlier, one.saved, later));
  }
}

}  // namespace spikemux::simulation
