#!/bin/bash
# Stands in for the Slurm command that it is linked as. Jobs are files in $JOBS, and really run,
# except while the file `full` is there. With `refusing`, none is accepted.
cd "$JOBS" || exit
case ${0##*/} in
sbatch)
    [ -e refusing ] && echo "invalid partition specified" >&2 && exit 1
    echo >> count
    id=$(wc -l < count)
    cat > "$id.sh"
    touch "$id.listed"
    [ -e full ] || setsid -f env --default-signal bash -c \
        "bash -c 'echo \$\$ > $id.pid; exec bash $id.sh'; rm $id.pid $id.listed" &> "$id.log"
    until [ -e full ] || [ -s "$id.pid" ] || ! [ -e "$id.listed" ]; do sleep 0.01; done
    echo "Submitted batch job $id" ;;
squeue)
    for each in *.listed; do echo "${each%.*}"; done ;;
scancel)
    signal=TERM
    for each; do
        case $each in
        --signal=*) signal=${each#*=} ;;
        -*) ;;
        *) if [ -e "$each.log" ]; then kill "-$signal" "$(< "$each.pid")"; else rm -f "$each.listed"; fi ;;
        esac
    done 2> /dev/null
    exit 0 ;;
esac
