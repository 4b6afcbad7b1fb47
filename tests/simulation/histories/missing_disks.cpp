#include "simulation/histories/plots.hpp"

namespace spikemux::simulation {
namespace {

/// The files that hold state, spikes or marks. A refusal leaves them alone.
std::map<Path, Bytes> saved_files_of(const Boxes& boxes) {
  std::map<Path, Bytes> files;
  for (const Box* box : boxes) {
    for (const Path& file : box->volume->files_in(run_folder)) {
      if (!checkpoint::FolderProbe::parse(file.filename().native()))
        files[std::to_string(box->computer) + file.native()] = box->volume->find(file)->content;
    }
  }
  return files;
}

class MissingDisks {
 public:
  MissingDisks(Timeline& timeline, Site& site)
      : timeline_(timeline), chance_(timeline.chance()), site_(site) {}

  void plot() {
    Boxes boxes(chance_.between(2, 5));
    for (Box*& box : boxes) box = &site_.add_box();
    expect_start(boxes, {});
    for (int round = 0; round < 3 && job_.boxes.size() > 1; ++round, ++site_.faults) {
      const Boxes whole = job_.boxes;
      const std::size_t place = chance_.below(whole.size());
      const Volume image = whole[place]->volume->clone();
      if (!outdate_images()) break;
      break_off();
      // A start that breaks off anywhere makes no disk look old.
      while (chance_.one_in(2)) {
        launch(whole, {});
        timeline_.sleep(chance_.spread(1ms, 500ms));
        switch_off();
      }
      const Boxes lacking = without_disk(whole, place, image);
      expect_refusal(lacking);
      chance_.one_in(2) ? expect_start(whole, {}) : expect_start(lacking, {.accepts_missing_disks = true});
    }
    site_.await("the end", [&] { return job_.has_ended(); });
    if (job_.leader().exit_status != 0) timeline_.fail("resume: the run fails: " + job_.leader().failure);
  }

 private:
  void launch(const Boxes& boxes, const Command& command) {
    job_ = {&site_.draw_plan(boxes), boxes, command};
    site_.launch(job_);
  }

  void switch_off() {
    for (Box* box : job_.boxes) site_.switch_off(*box);
  }

  void break_off() {
    timeline_.sleep(chance_.spread(1ms, 1s));
    switch_off();
  }

  /// A disk may hold two checkpoints that are not yet reported. False if the run ends first.
  bool outdate_images() {
    const Step goal = site_.lineage().reported() + 3 * job_.plan->checkpoints.period;
    site_.await("more saves", [&] { return site_.lineage().reported() >= goal || job_.has_ended(); });
    return site_.lineage().reported() >= goal;
  }

  /// It is left out, empty or old, or another disk's copy stands in for it.
  Boxes without_disk(Boxes boxes, std::size_t place, const Volume& image) {
    const std::uint64_t kind = chance_.below(4);
    timeline_.trace(Detail::events, "FAULT the disk of c{} is missing, in way {}", boxes[place]->computer,
                    kind);
    const Volume& other = *boxes[(place + 1) % boxes.size()]->volume;
    const auto volume = std::make_shared<Volume>(kind == 1   ? Volume()
                                                 : kind == 2 ? image.clone()
                                                             : other.clone());
    boxes[place] = &site_.add_box(volume);
    if (kind == 0) boxes.erase(boxes.begin() + static_cast<std::ptrdiff_t>(place));
    return boxes;
  }

  void expect_start(const Boxes& boxes, const Command& command) {
    launch(boxes, command);
    site_.await("a start", [&] { return job_.leader().started_in != 0 || job_.has_ended(); });
    if (job_.leader().started_in == 0) timeline_.fail("resume: a start is refused: " + job_.leader().failure);
  }

  void expect_refusal(const Boxes& boxes) {
    const auto before = saved_files_of(boxes);
    launch(boxes, {});
    site_.await("a refusal", [&] { return job_.leader().started_in != 0 || job_.has_ended(); });
    const Process& leader = job_.leader();
    if (leader.exit_status != 2 || leader.failure.find("--accept-missing-disks") == std::string::npos)
      timeline_.fail("resume: a start that lacks a disk does not ask for the user's word: " + leader.failure);
    if (saved_files_of(boxes) != before) timeline_.fail("resume: a refused start has changed files");
  }

  Timeline& timeline_;
  Chance& chance_;
  Site& site_;
  Job job_;
};

}  // namespace

void lack_disks_without_a_witness(Timeline& timeline, Site& site) { MissingDisks(timeline, site).plot(); }

}  // namespace spikemux::simulation
